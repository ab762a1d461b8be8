//! Times the agent's reply to one spoken turn.

use std::time::Duration;

use kiln_protocol::Timestamp;

use super::TurnKind;

/// The start of an acknowledgement or a filler, neither of which answers the turn.
const FILLER_PREFIX: &str = "One moment";

/// Consecutive words of the agent.
pub struct Clause {
    /// The words.
    pub text: String,
    /// The length of their audio.
    pub duration: Duration,
}

/// A turn of the caller, and the timing of the reply.
#[derive(Clone, Debug)]
pub struct SpokenTurn {
    /// What the turn was for.
    pub kind: TurnKind,
    /// The turn was typed.
    pub is_keypad: bool,
    /// The agent started before the turn's end, so the turn has no delays.
    pub is_cut_off: bool,
    /// From the turn's end to the agent's first sound.
    pub reply_delay: Option<Duration>,
    /// From the turn's end to the first word after any "One moment".
    pub answer_delay: Option<Duration>,
    end: Option<Timestamp>,
    /// The time of each frame of the agent's speech since `end`.
    speech_delays: Vec<Duration>,
}

impl SpokenTurn {
    pub(super) fn new(kind: TurnKind, is_keypad: bool) -> Self {
        Self {
            kind,
            is_keypad,
            is_cut_off: false,
            reply_delay: None,
            answer_delay: None,
            end: None,
            speech_delays: Vec::new(),
        }
    }

    /// Adds a frame of the agent's speech. `end` is present for the first one after a whole turn.
    pub(super) fn add_agent_speech(&mut self, time: Timestamp, end: Option<Timestamp>) {
        self.end = self.end.or(end);
        self.speech_delays.extend(self.end.map(|end| time - end));
        self.reply_delay = self.speech_delays.first().copied();
    }

    /// Finds `answer_delay`, given the `clauses` since the turn's start.
    pub(super) fn measure_answer(&mut self, clauses: &[Clause]) {
        let mut fillers =
            (clauses.iter()).take_while(|clause| clause.text.starts_with(FILLER_PREFIX));
        self.answer_delay = self.reply_delay.and_then(|first_delay| {
            fillers.try_fold(first_delay, |start, filler| {
                let mut delays = self.speech_delays.iter().copied();
                delays.find(|delay| *delay >= start + filler.duration)
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answer_starts_after_the_fillers() {
        let mut turn = SpokenTurn::new(TurnKind::Number, false);
        for time_ms in [600, 900, 2_800, 3_200, 4_500, 4_800] {
            let time = Timestamp::ZERO + Duration::from_millis(time_ms);
            turn.add_agent_speech(time, Some(Timestamp::ZERO));
        }
        let clauses = ["One moment.", "One moment please.", "What happened?"].map(|text| Clause {
            text: text.into(),
            duration: Duration::from_millis(700),
        });
        for (clauses, expected_ms) in [(&clauses[..], 4_500), (&clauses[2..], 600)] {
            turn.measure_answer(clauses);
            assert_eq!(turn.answer_delay, Some(Duration::from_millis(expected_ms)));
        }
        assert_eq!(turn.reply_delay, Some(Duration::from_millis(600)));
    }
}
