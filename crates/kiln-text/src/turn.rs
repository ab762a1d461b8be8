//! The notation of a caller's turn.

use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};

/// What the caller does.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Turn {
    /// Says this transcript, after any hold has ended. A final `?` keeps it from approving, and does not reach the agent.
    Speech(String),
    /// `[key 1]`: presses these keys, separated by spaces.
    Keys(String),
    /// `[hold] ...`: takes the turn in the hold, if one is running.
    InHold(Box<Turn>),
    /// `[silence]`: waits for the reprompt.
    Silence,
    /// `[redial]`: hangs up and calls again.
    Redial,
    /// `[redial +15550100199]`: the same from this number.
    RedialFrom(String),
    /// `[after 3] ...`: begins the turn after this many words of the last reply.
    Interruption(u32, Box<Turn>),
    /// `[gap] ...`: the line loses part of the turn.
    Fragment(Box<Turn>),
}

impl FromStr for Turn {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let Some(rest) = text.trim().strip_prefix('[') else {
            let words: Vec<String> = kiln_protocol::split_transcript(text).collect();
            ensure!(
                !words.is_empty(),
                "the turn {text:?} has no words; write [silence] instead"
            );
            let mark = if text.contains(['?', '¿', '？', '؟']) {
                "?"
            } else {
                ""
            };
            return Ok(Self::Speech(words.join(" ") + mark));
        };
        let (directive, rest) = rest
            .split_once(']')
            .with_context(|| format!("the turn {text:?} lacks a `]`"))?;
        let directive = directive.trim().to_lowercase();
        Ok(
            match (
                directive.split_once(' ').unwrap_or((&directive, "")),
                rest.trim(),
            ) {
                (("hold", ""), rest) => Self::InHold(Box::new(rest.parse()?)),
                (("silence", ""), "") => Self::Silence,
                (("redial", ""), "") => Self::Redial,
                (("redial", number), "") => Self::RedialFrom(number.trim().into()),
                (("gap", ""), rest) => Self::Fragment(Box::new(rest.parse()?)),
                (("after", count), rest) => {
                    let word_count = (count.trim().parse()).with_context(|| {
                        format!("the turn {text:?} is not `[after WORD_COUNT] TURN`")
                    })?;
                    Self::Interruption(word_count, Box::new(rest.parse()?))
                }
                (("key" | "keys", keys), "")
                    if !keys.is_empty()
                        && keys.chars().all(|key| "0123456789*# ".contains(key)) =>
                {
                    Self::Keys(keys.matches(|key| key != ' ').collect::<Vec<_>>().join(" "))
                }
                _ => bail!(
                    "the turn {text:?} is not text, `[hold] TURN`, `[after WORD_COUNT] TURN`, `[gap] TURN`, `[key KEYS]`, `[silence]` or `[redial]`"
                ),
            },
        )
    }
}
