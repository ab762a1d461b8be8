//! The pools, voice and language with which an agent hears and speaks.

use std::collections::BTreeMap;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::SpeechOptions;
use kiln_protocol::{DEFAULT_LANGUAGE, is_valid_agent_name};

/// The speech settings of one agent.
#[derive(Clone, Debug, Default)]
pub struct AgentVoices {
    /// For a language without an entry.
    pub default: Voice,
    /// By the tag that a plan switches to.
    pub languages: BTreeMap<String, Voice>,
}

/// The speech settings of one language. `None` stands for the stage's default pool, or the pool's own voice.
#[derive(Clone, Debug, Default)]
pub struct Voice {
    /// The named `asr` pool.
    pub asr_pool: Option<String>,
    /// The named `tts` pool.
    pub tts_pool: Option<String>,
    /// The voice's name in that pool.
    pub name: Option<String>,
    /// The tag that the workers get, such as `en-GB` for a call in `en`.
    pub language: Option<String>,
}

fn get_primary_subtag(tag: &str) -> &str {
    tag.split_once('-').map_or(tag, |(primary, _)| primary)
}

impl AgentVoices {
    /// Returns the settings of `language`.
    pub(crate) fn get_voice(&self, language: &str) -> &Voice {
        (self.languages.get(language))
            .or(self.languages.get(get_primary_subtag(language)))
            .unwrap_or(&self.default)
    }

    /// Returns the language in which calls start. The cluster file overrides the `declared` one.
    pub(crate) fn get_first_language<'a>(&'a self, declared: Option<&'a str>) -> &'a str {
        (self.default.language.as_deref().or(declared)).unwrap_or(DEFAULT_LANGUAGE)
    }

    /// Returns the options of a request to `stage` in `language`, unless they are all the default.
    pub(crate) fn build_options(&self, stage: Stage, language: &str) -> Option<Box<SpeechOptions>> {
        let (voice, primary_subtag) = (self.get_voice(language), get_primary_subtag(language));
        let tag = (voice.language.as_deref())
            .filter(|tag| get_primary_subtag(tag) == primary_subtag)
            .unwrap_or(language);
        let (pool, voice) = match stage {
            Stage::Asr => (voice.asr_pool.clone(), None),
            _ => (voice.tts_pool.clone(), voice.name.clone()),
        };
        let options = SpeechOptions {
            pool,
            voice,
            // A plan's tag reaches a speech server's URL.
            language: (tag != DEFAULT_LANGUAGE && is_valid_agent_name(tag)).then(|| tag.into()),
        };
        (options != SpeechOptions::default()).then(|| Box::new(options))
    }
}
