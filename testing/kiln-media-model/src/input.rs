//! The merger under every order of deliveries, timeouts, syncs and a takeover.
//!
//! The carrier sends the first frames to source 0, the others to source 2, and all to
//! the copy, source 1. A gateway that is dead, paused or cut off is one that does not deliver.

use kiln_media::{Effect, Merger};
use kiln_protocol::Timestamp;
use kiln_protocol::frame::list_late_frames;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{OwnerChanged, SourceStarted};
use stateright::{Model, Property};

use crate::check_model;
use crate::log::{Log, build_frame};

/// The caller's frames that each source receives. Sources 0 and 1 have delivered frame 0 at the start.
struct Streams([&'static [u8]; 3]);

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    now: Timestamp,
    merger: Merger,
    log: Log,
    durable_log: Log,
    sent_counts: [u32; 3],
    acknowledged_counts: [u32; 3],
    has_taken_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver(usize),
    Suspect(usize),
    ReplaceOwner,
    Expire,
    Sync,
    TakeOver,
    /// The end of the log was durable, although no client was told.
    TakeOverAfterSilentSync,
}

impl State {
    fn has_new_owner(&self) -> bool {
        let records = self.durable_log.list_records();
        records
            .iter()
            .any(|record| matches!(record.kind, Some(Kind::OwnerChanged(_))))
    }

    fn start_source(&mut self, source: u32, is_redundant: bool) {
        self.log.append_record(Kind::SourceStarted(SourceStarted {
            source,
            is_redundant,
            ..Default::default()
        }));
        if source > 0 {
            self.merger.add_source(&SourceStarted {
                source,
                is_redundant,
                ..Default::default()
            });
        }
    }

    /// Returns the caller's frames as a reader merges them.
    fn read_audio(log: &Log) -> Vec<u8> {
        let logged: Vec<u8> = log
            .list_frames()
            .iter()
            .map(|frame| frame.audio[0])
            .collect();
        let mut audio = logged.clone();
        for (position, frame) in list_late_frames(&log.list_records()).iter().rev() {
            if !logged.contains(&frame.audio[0]) {
                audio.insert(*position as usize, frame.audio[0]);
            }
        }
        audio
    }

    fn has_hidden_gap(&self) -> bool {
        let (frames, records) = (self.log.list_frames(), self.log.list_records());
        (1..frames.len()).any(|index| {
            frames[index].audio[0] != frames[index - 1].audio[0] + 1
                && !records.iter().any(|record| {
                    record.frame_count as usize == index
                        && matches!(&record.kind, Some(Kind::LegStarted(started)) if !started.is_continuous())
                })
        })
    }
}

impl Streams {
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let mut effects = Vec::new();
        match action {
            Action::Deliver(index) => {
                (index < 2 || state.has_new_owner()).then_some(())?;
                let (source, sequence) = (index as u32, state.sent_counts[index]);
                let frames = [build_frame(
                    source,
                    sequence,
                    *self.0[index].get(sequence as usize)?,
                )];
                state.sent_counts[index] += 1;
                state
                    .merger
                    .skip_acknowledged_frames(source, state.acknowledged_counts[index]);
                state.merger.set_delivering(source, true);
                let result = state
                    .merger
                    .push_frames(state.now, source, &frames, &mut effects);
                state
                    .log
                    .append_frames(result.expect("the frames are in sequence"));
            }
            Action::Suspect(index) => state.merger.set_delivering(index as u32, false),
            Action::ReplaceOwner => {
                (!state.has_new_owner()).then_some(())?;
                state.start_source(2, false);
                state.log.append_record(Kind::OwnerChanged(OwnerChanged {
                    number: 2,
                    source: 2,
                }));
                state.merger.set_owner(2, 2);
                self.apply_action(state, Action::Sync)?;
            }
            Action::Expire => {
                state.now =
                    Some(state.merger.get_deadline()).filter(|time| *time != Timestamp::MAX)?
            }
            Action::Sync => {
                state.durable_log = state.log.clone();
                let counts = &mut state.acknowledged_counts;
                (state.merger).acknowledge_frames(state.merger.get_mark(), |source, count| {
                    counts[source as usize] = count
                });
            }
            Action::TakeOverAfterSilentSync => {
                state.durable_log = state.log.clone();
                self.apply_action(state, Action::TakeOver)?;
            }
            Action::TakeOver => {
                (!std::mem::replace(&mut state.has_taken_over, true)).then_some(())?;
                state.log = state.durable_log.clone();
                let (records, frames) = (state.log.list_records(), state.log.list_frames());
                state.merger = Merger::restore(&records, frames.len() as u32);
                state
                    .merger
                    .restore_frames(state.now, state.now, &records, &frames);
                state.sent_counts = state.acknowledged_counts;
            }
        }
        state.merger.advance(state.now, &mut effects);
        for effect in effects {
            match effect {
                Effect::AppendRecord(kind) => state.log.append_record(*kind),
                Effect::AppendFrames(frames) => state.log.append_frames(&frames),
                _ => unreachable!("the merger only appends"),
            }
        }
        Some(())
    }

    fn are_acknowledged_frames_durable(&self, state: &State) -> bool {
        let audio = State::read_audio(&state.durable_log);
        (self.0.iter().zip(state.acknowledged_counts)).all(|(stream, count)| {
            stream[..count as usize]
                .iter()
                .all(|frame| audio.contains(frame))
        })
    }
}

impl Model for Streams {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let now = Timestamp::from_millis(10_000);
        let mut state = State {
            now,
            merger: Merger::new(now, true),
            log: Log::default(),
            durable_log: Log::default(),
            sent_counts: [0; 3],
            acknowledged_counts: [0; 3],
            has_taken_over: false,
        };
        state.start_source(0, false);
        state.start_source(1, true);
        for action in [Action::Deliver(0), Action::Deliver(1), Action::Sync] {
            self.apply_action(&mut state, action);
        }
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(
            (0..3)
                .map(Action::Deliver)
                .chain((0..2).map(Action::Suspect)),
        );
        actions.extend([
            Action::ReplaceOwner,
            Action::Expire,
            Action::Sync,
            Action::TakeOver,
            Action::TakeOverAfterSilentSync,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "acknowledged_frames_are_durable",
                Self::are_acknowledged_frames_durable,
            ),
            Property::<Self>::always("audio_is_in_order", |_, state| {
                State::read_audio(&state.log).is_sorted_by(|left, right| left < right)
            }),
            Property::<Self>::always("every_gap_is_logged", |_, state| !state.has_hidden_gap()),
            Property::<Self>::sometimes("late_frames_complete_the_audio", |streams, state| {
                let audio = State::read_audio(&state.durable_log);
                audio.len() > state.log.list_frames().len()
                    && streams.0.concat().iter().all(|frame| audio.contains(frame))
            }),
        ]
    }
}

pub fn check_variants() -> bool {
    let variants: [(&str, [&[u8]; 3]); 4] = [
        ("input, SIP", [&[0, 1, 2], &[], &[3, 4]]),
        ("input, SIPREC", [&[0, 1, 2], &[0, 1, 2, 3, 4], &[3, 4]]),
        ("input, Twilio", [&[0, 1], &[], &[3, 4]]),
        (
            "input, Twilio with a copy",
            [&[0, 1], &[0, 1, 2, 3, 4], &[3, 4]],
        ),
    ];
    (variants.into_iter()).fold(true, |is_expected, (name, streams)| {
        is_expected & check_model(name, Streams(streams), usize::MAX, None)
    })
}
