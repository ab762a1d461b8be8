//! Both sides' speech as the caller heard it.

use std::collections::BTreeMap;

use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, SegmentStarted};
use serde::Serialize;

use super::{Playback, join_words, to_milliseconds};

/// A party to the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Speaker {
    /// The person who called.
    Caller,
    /// Kiln's agent.
    Agent,
}

/// One sound of the caller, or one reply of the agent with its pauses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Utterance {
    /// Who spoke.
    pub speaker: Speaker,
    /// The start of the first frame.
    pub start_ms: u64,
    /// The end of the last frame.
    pub end_ms: u64,
    /// The caller's final transcript, or the agent's words that were played in full.
    pub text: String,
    /// The rest of the agent's reply, if playout has stopped for good.
    pub unplayed_text: String,
    /// `speech`, `backchannel`, `keypad`, `noise`, `reply` or `prompt`.
    pub kind: &'static str,
}

pub(super) fn build_transcript(records: &[Record], playback: &Playback) -> Vec<Utterance> {
    let mut transcript = list_agent_utterances(records, playback);
    for record in records {
        if let Some(Kind::UtteranceFinalized(utterance)) = &record.kind {
            transcript.push(Utterance {
                speaker: Speaker::Caller,
                start_ms: to_milliseconds(utterance.first_frame),
                end_ms: to_milliseconds(utterance.end_frame),
                text: join_words(&utterance.words),
                unplayed_text: String::new(),
                kind: match utterance {
                    _ if utterance.words.is_empty() => "noise",
                    _ if utterance.is_keypad => "keypad",
                    _ if utterance.is_backchannel => "backchannel",
                    _ => "speech",
                },
            });
        }
    }
    transcript.sort_by_key(|utterance| utterance.start_ms);
    transcript
}

fn list_agent_utterances(records: &[Record], playback: &Playback) -> Vec<Utterance> {
    let kinds = || records.iter().filter_map(|record| record.kind.as_ref());
    let replies: BTreeMap<_, _> = kinds()
        .filter_map(|kind| match kind {
            Kind::StepCommitted(step) => Some((Some((step.turn, step.step)), step.reply.as_str())),
            _ => None,
        })
        .collect();
    let (mut speech, mut is_playing) = (AgentSpeech::default(), false);
    for kind in kinds() {
        match kind {
            Kind::SegmentStarted(segment) if !playback.get_played_frames(segment).is_empty() => {
                speech.add_segment(
                    segment,
                    replies.get(&segment.turn.zip(segment.step)).copied(),
                    playback,
                );
                is_playing = true;
            }
            Kind::EpochRaised(_) | Kind::LineClosed(_) | Kind::CallClosed(_) => is_playing = false,
            _ => {}
        }
    }
    if let Some(utterance) = speech.utterances.last_mut().filter(|_| is_playing) {
        utterance.unplayed_text.clear();
    }
    speech.utterances
}

#[derive(Default)]
struct AgentSpeech {
    utterances: Vec<Utterance>,
    /// For each turn and step, the index of its last utterance and of its first unheard word.
    positions: BTreeMap<(u32, u32), (usize, usize)>,
}

impl AgentSpeech {
    /// Adds a `segment` of `reply`, of which at least one frame was played.
    fn add_segment(&mut self, segment: &SegmentStarted, reply: Option<&str>, playback: &Playback) {
        let played = playback.get_played_frames(segment);
        let first_index = segment.first_word_index() as usize;
        let words: Vec<_> = match reply {
            Some(reply) => reply.split_whitespace().collect(),
            None => std::iter::repeat_n("", first_index)
                .chain(segment.text.split_whitespace())
                .collect(),
        };
        let get_text = |start: usize, end: usize| {
            words[start.min(words.len())..end.min(words.len())]
                .join(" ")
                .trim()
                .to_owned()
        };
        let step = segment.turn.zip(segment.step);
        // A segment that starts a partly heard reply again is a repetition, and continues nothing.
        let previous = step
            .and_then(|step| self.positions.get(&step).copied())
            .filter(|&(_, unheard_index)| first_index > 0 || unheard_index == 0);
        let start_index = previous.map_or(first_index, |(_, unheard_index)| {
            unheard_index.max(first_index)
        });
        let end_index = start_index.max(first_index + playback.count_heard_words(segment));
        let mut utterance = Utterance {
            speaker: Speaker::Agent,
            start_ms: to_milliseconds(played[0]),
            end_ms: to_milliseconds(played[played.len() - 1] + 1),
            text: get_text(start_index, end_index),
            unplayed_text: get_text(end_index, usize::MAX),
            kind: if segment.is_fixed_prompt {
                "prompt"
            } else {
                "reply"
            },
        };
        if let Some((index, unheard_index)) = previous {
            self.utterances[index].unplayed_text = get_text(unheard_index, start_index);
            let is_adjacent = index + 1 == self.utterances.len() && unheard_index == start_index;
            if let Some(beginning) = self.utterances.pop_if(|_| is_adjacent) {
                utterance.start_ms = beginning.start_ms;
                utterance.text = format!("{} {}", beginning.text, utterance.text)
                    .trim()
                    .to_owned();
            }
        }
        self.positions
            .extend(step.map(|step| (step, (self.utterances.len(), end_index))));
        self.utterances.push(utterance);
    }
}

#[cfg(test)]
mod tests {
    use kiln_protocol::record::{EpochRaised, PlayoutPosition, SegmentTimed, StepCommitted};
    use kiln_protocol::{Epoch, Message};

    use super::*;

    const WORDS: [&str; 5] = ["we", "offer", "900", "pounds", "today"];

    /// Each `(first_word_index, played_frame_count)` is an epoch. A word has ten frames.
    fn play_reply(epochs: &[(usize, u32)]) -> Vec<String> {
        let step = StepCommitted {
            reply: WORDS.join(" "),
            ..Default::default()
        };
        let mut kinds = vec![Kind::StepCommitted(step)];
        for (term, &(first_index, frame_count)) in (1..).zip(epochs) {
            let epoch = Epoch::new(term, 0);
            kinds.push(Kind::SegmentStarted(SegmentStarted {
                epoch,
                text: WORDS[first_index..].join(" "),
                word_frame_counts: vec![10; WORDS.len() - first_index],
                turn: Some(0),
                step: Some(0),
                first_word_index: Some(first_index as u32),
                ..Default::default()
            }));
            kinds.push(Kind::EpochRaised(EpochRaised {
                epoch: Epoch::new(term + 1, 0),
                played: Some(PlayoutPosition { epoch, frame_count }),
                ..Default::default()
            }));
        }
        let build_record = |(frame_count, kind)| Record {
            frame_count,
            kind: Some(kind),
            ..Default::default()
        };
        let records: Vec<_> = (0..).step_by(100).zip(kinds).map(build_record).collect();
        let transcript = build_transcript(&records, &Playback::estimate_from_records(&records));
        (transcript.iter())
            .map(|utterance| format!("{}|{}", utterance.text, utterance.unplayed_text))
            .collect()
    }

    #[test]
    fn word_times_that_follow_their_segment_apply_to_it() {
        let segment = SegmentStarted {
            text: "we offer".into(),
            ..Default::default()
        };
        let timed = SegmentTimed {
            word_frame_counts: vec![10, 20],
            ..Default::default()
        };
        let logged = [Kind::SegmentStarted(segment), Kind::SegmentTimed(timed)].map(|kind| {
            let record = Record {
                kind: Some(kind),
                ..Default::default()
            };
            kiln_archive::LoggedRecord {
                frame_count: 0,
                body: record.encode_to_vec().into(),
            }
        });
        let records = crate::detail::decode_records(&logged).unwrap();
        let transcript = build_transcript(&records, &Playback::estimate_from_records(&records));
        assert_eq!(
            (&*transcript[0].text, transcript[0].end_ms),
            ("we offer", 600)
        );
    }

    #[test]
    fn resumed_reply_is_one_utterance_and_a_repeated_one_is_two() {
        assert_eq!(
            play_reply(&[(0, 25), (2, 30)]),
            ["we offer 900 pounds today|"]
        );
        assert_eq!(
            play_reply(&[(0, 5), (0, 32), (2, 25)]),
            ["we offer 900 pounds|today"]
        );
        assert_eq!(
            play_reply(&[(0, 15), (2, 30)]),
            ["we|offer", "900 pounds today|"]
        );
        assert_eq!(
            play_reply(&[(0, 40), (0, 50)]),
            ["we offer 900 pounds|today", "we offer 900 pounds today|"]
        );
    }
}
