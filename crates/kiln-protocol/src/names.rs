//! The names of roles and stages in commands, files and metrics.

use crate::node::{Role, Stage};

impl Stage {
    /// Every stage, in the order of its numeric value.
    pub const ALL: [Self; 5] = [
        Self::Asr,
        Self::TurnDetector,
        Self::Reasoning,
        Self::Tts,
        Self::Tool,
    ];

    /// The stage's name, such as `turn_detector`.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Asr => "asr",
            Self::TurnDetector => "turn_detector",
            Self::Reasoning => "reasoning",
            Self::Tts => "tts",
            Self::Tool => "tool",
        }
    }
}

impl std::str::FromStr for Stage {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::ALL
            .into_iter()
            .find(|stage| stage.name() == text)
            .ok_or_else(|| {
                format!(
                    "unknown stage {text:?}: expected one of {}",
                    Self::ALL.map(Self::name).join(", ")
                )
            })
    }
}

impl Role {
    /// The role's name, such as `controller`.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Client => "client",
            Self::Gateway => "gateway",
            Self::Controller => "controller",
            Self::Log => "log",
            Self::Worker => "worker",
        }
    }
}
