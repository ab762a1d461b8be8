//! The two fence ages, with the client's `PlayoutQueue` and the controller's `FenceTracker`.
//!
//! Each direction of the connection is a queue. No action is forced, so a pause of either process
//! or a stalled link is an execution that omits actions.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_call::{FenceTracker, Stamp};
use kiln_client::PlayoutQueue;
use kiln_protocol::frame::{AgentFrame, CallerFrame, LONG_FENCE_AGE, SILENCE};
use kiln_protocol::ingest::{SetFence, SoundThresholds};
use kiln_protocol::{Epoch, Timestamp};
use stateright::{Model, Property};

use crate::check_model;
use crate::log::build_frame;

const START: Timestamp = Timestamp::from_millis(10_000);
const MAX_STALE_DURATION: Duration = Duration::from_millis(100);
const MAX_TALK_OVER_DURATION: Duration = Duration::from_millis(120);
const MAX_GAP: Duration = Duration::from_millis(60);
/// -42 and -22 dBFS.
const THRESHOLDS: SoundThresholds = SoundThresholds {
    start_level: 171,
    continuation_level: 211,
};

/// The production rules, or one simplification of them.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    Production,
    CancelsWithoutConfirmation,
    TimesExpiryByControllerClock,
    AcceptsAnySerial,
    IgnoresUnreadInput,
    FlagsNothing,
    HasOneThreshold,
    ReplacesOwnerAfterShortFence,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Speech {
    /// Between the two thresholds: an echo of the agent could hide it.
    Quiet,
    Loud,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Uplink {
    clock: Timestamp,
    has_speech: bool,
    confirmed_serial: Option<u32>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Downlink {
    stamp: Timestamp,
    has_pause: bool,
    set_fence: Option<SetFence>,
    /// The epoch of two frames, or of a `Fence`.
    frames: Option<Epoch>,
    live_epoch: Epoch,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    now: Timestamp,
    speech: Option<(Speech, Timestamp)>,
    uplinks: VecDeque<Uplink>,
    downlinks: VecDeque<Downlink>,
    queue: PlayoutQueue,
    input_read_at: Timestamp,
    confirmed_serial: Option<u32>,
    tracker: FenceTracker,
    stamp: Stamp,
    epoch: Epoch,
    has_audio: bool,
    batch_count: u32,
    has_heard_speech: bool,
    is_raise_pending: bool,
    /// The client clock in the record that cancelled the first epoch.
    cancelled_at: Option<Timestamp>,
    first_epoch_played_at: Timestamp,
    is_suspended: bool,
    is_owner_replaced: bool,
    /// The frame that the last action played.
    played: Option<PlayedFrame>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct PlayedFrame {
    epoch: Epoch,
    is_start: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Wait {
        duration_ms: u64,
    },
    Speak(Speech),
    SendUplink,
    HandleDownlink,
    Play,
    HandleUplink,
    SendAudio,
    /// A background sound revokes the long fence, and the audio continues.
    Revoke,
    /// Any cause other than the caller's speech.
    Cancel,
    Suspend,
    ReplaceOwner,
}

impl State {
    fn send_downlink(&mut self, downlink: Downlink) {
        self.downlinks.push_back(Downlink {
            stamp: self.stamp.clock,
            live_epoch: self.epoch,
            ..downlink
        });
    }

    fn pause_audio(&mut self) {
        let set_fence = self.tracker.revoke(self.stamp, self.has_audio);
        if std::mem::take(&mut self.has_audio) {
            self.tracker.record_recall(self.stamp);
        }
        self.send_downlink(Downlink {
            has_pause: true,
            set_fence,
            ..Default::default()
        });
    }

    fn measure_speech(&self) -> Option<(Speech, Duration)> {
        (self.speech).map(|(speech, started_at)| (speech, self.now - started_at))
    }
}

impl Rules {
    fn may_cancel(self, state: &State) -> bool {
        let clock = state.tracker.find_cancellation_clock(state.has_audio);
        match self {
            Self::CancelsWithoutConfirmation => true,
            Self::TimesExpiryByControllerClock if clock != Timestamp::MAX => {
                state.tracker.find_silence_time() <= state.now
            }
            _ => clock <= state.stamp.clock,
        }
    }

    /// Flags the caller's frames that the client has read. She keeps speaking once she has started.
    fn flag_speech(self, state: &mut State) {
        let speech = (state.speech).filter(|(_, time)| *time < state.input_read_at);
        if let Some((speech, _)) = speech.filter(|_| self != Self::FlagsNothing) {
            // Square waves of -32 and -8 dBFS.
            let code = if speech == Speech::Quiet { 0x51 } else { 0x18 };
            state.queue.fence.record_caller_frame(&CallerFrame {
                client_clock_us: state.input_read_at.as_micros(),
                audio: std::array::from_fn(|index| code | (index as u8) << 7),
                ..build_frame(0, 0, 0)
            });
        }
    }

    fn handle_downlink(self, state: &mut State, downlink: Downlink) {
        state.queue.raise_epoch(downlink.live_epoch);
        if downlink.has_pause {
            state.queue.discard_frames();
        }
        if let Some(SetFence { serial, thresholds }) = downlink.set_fence {
            state.queue.fence.set_thresholds(thresholds);
            if thresholds.is_none() {
                state.confirmed_serial = Some(serial);
            }
        }
        for (epoch, index) in
            (downlink.frames.into_iter()).flat_map(|epoch| [(epoch, 0), (epoch, 1)])
        {
            state.queue.push_frame(&AgentFrame {
                stream: 0,
                epoch,
                index,
                stamp_us: downlink.stamp.as_micros(),
                audio: SILENCE,
            });
        }
        state.queue.fence.renew_stamp(downlink.stamp);
        self.flag_speech(state);
    }

    fn handle_uplink(self, state: &mut State, uplink: Uplink) {
        state.stamp = Stamp {
            clock: uplink.clock,
            received_at: state.now,
        };
        match uplink.confirmed_serial {
            Some(_) if self == Self::AcceptsAnySerial => state.tracker.forget_client(),
            Some(serial) => state.tracker.confirm_revocation(serial),
            None => {}
        }
        if uplink.has_speech && !std::mem::replace(&mut state.has_heard_speech, true) {
            state.is_raise_pending |= state.cancelled_at.is_none() && !state.is_suspended;
            state.pause_audio();
        } else {
            state.send_downlink(Downlink::default());
        }
    }

    fn apply_action(self, state: &mut State, action: Action) -> Option<()> {
        let is_deciding = !state.is_raise_pending && !state.is_suspended;
        state.played = None;
        match action {
            Action::Wait { duration_ms } => state.now += Duration::from_millis(duration_ms),
            Action::Speak(speech) => {
                state.speech.is_none().then_some(())?;
                state.speech = Some((speech, state.now));
            }
            Action::SendUplink => {
                let is_new = state.input_read_at < state.now || state.confirmed_serial.is_some();
                (is_new && state.uplinks.len() < 2).then_some(())?;
                state.input_read_at = state.now;
                self.flag_speech(state);
                state.uplinks.push_back(Uplink {
                    clock: state.now,
                    has_speech: state.speech.is_some_and(|(_, time)| time < state.now),
                    confirmed_serial: state.confirmed_serial.take(),
                });
            }
            Action::HandleDownlink => {
                let downlink = state.downlinks.pop_front()?;
                self.handle_downlink(state, downlink);
            }
            Action::Play => {
                let input_read_at = match self {
                    Self::IgnoresUnreadInput => state.now,
                    _ => state.input_read_at,
                };
                let gap = state.now - state.queue.get_played_time();
                let (epoch, index, _) = state.queue.pop_frame(state.now, input_read_at)?;
                let is_start = index == 0 || gap > MAX_GAP;
                if epoch == Epoch::default() {
                    state.first_epoch_played_at = state.now;
                }
                state.played = Some(PlayedFrame { epoch, is_start });
            }
            Action::HandleUplink => {
                let uplink = state.uplinks.pop_front()?;
                self.handle_uplink(state, uplink);
            }
            Action::SendAudio => {
                (is_deciding && !state.has_heard_speech && state.batch_count < 2).then_some(())?;
                (state.has_audio, state.batch_count) = (true, state.batch_count + 1);
                let set_fence = state.tracker.grant(match self {
                    Self::HasOneThreshold => SoundThresholds {
                        start_level: THRESHOLDS.continuation_level,
                        ..THRESHOLDS
                    },
                    _ => THRESHOLDS,
                });
                state.send_downlink(Downlink {
                    set_fence,
                    frames: Some(state.epoch),
                    ..Default::default()
                });
            }
            Action::Revoke => {
                let set_fence = Some(state.tracker.revoke(state.stamp, state.has_audio)?);
                state.send_downlink(Downlink {
                    set_fence,
                    ..Default::default()
                });
            }
            Action::Cancel => {
                (is_deciding && state.cancelled_at.is_none()).then_some(())?;
                state.is_raise_pending = true;
                if !self.may_cancel(state) {
                    state.pause_audio();
                }
            }
            Action::Suspend => {
                is_deciding.then(|| state.is_suspended = true)?;
                state.pause_audio();
            }
            Action::ReplaceOwner => {
                let mut tracker = state.tracker.clone();
                if self == Self::ReplacesOwnerAfterShortFence {
                    tracker.forget_client();
                }
                (state.is_suspended && tracker.find_silence_time() <= state.now).then_some(())?;
                state.is_owner_replaced = true;
            }
        }
        if state.is_raise_pending && self.may_cancel(state) {
            if std::mem::take(&mut state.has_audio) {
                state.tracker.record_recall(state.stamp);
            }
            (state.is_raise_pending, state.cancelled_at) = (false, Some(state.stamp.clock));
            state.epoch = state.epoch.next();
            state.send_downlink(Downlink::default());
        }
        Some(())
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            now: START,
            speech: None,
            uplinks: VecDeque::new(),
            downlinks: VecDeque::new(),
            queue: PlayoutQueue::default(),
            input_read_at: START,
            confirmed_serial: None,
            tracker: FenceTracker::default(),
            stamp: Stamp {
                clock: START,
                received_at: START,
            },
            epoch: Epoch::default(),
            has_audio: false,
            batch_count: 0,
            has_heard_speech: false,
            is_raise_pending: false,
            cancelled_at: None,
            first_epoch_played_at: Timestamp::ZERO,
            is_suspended: false,
            is_owner_replaced: false,
            played: None,
        };
        // The later states are reachable, and starting there too saves their steps.
        let mut states = vec![state.clone()];
        for action in [
            Action::SendAudio,
            Action::HandleDownlink,
            Action::Revoke,
            Action::HandleDownlink,
            Action::SendAudio,
        ] {
            self.apply_action(&mut state, action);
            states.push(state.clone());
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.now - START <= LONG_FENCE_AGE * 3 / 2 {
            actions.extend([40, 130, 450].map(|duration_ms| Action::Wait { duration_ms }));
        }
        actions.extend([Speech::Quiet, Speech::Loud].map(Action::Speak));
        actions.extend([
            Action::SendUplink,
            Action::HandleDownlink,
            Action::Play,
            Action::HandleUplink,
            Action::SendAudio,
            Action::Revoke,
            Action::Cancel,
            Action::Suspend,
            Action::ReplaceOwner,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no_stale_audio", |_, state| {
                (state.cancelled_at)
                    .is_none_or(|time| state.first_epoch_played_at - time <= MAX_STALE_DURATION)
            }),
            Property::<Self>::always("no_start_over_speech", |_, state| {
                (state.played.zip(state.measure_speech())).is_none_or(|(frame, (_, duration))| {
                    !frame.is_start || duration < MAX_TALK_OVER_DURATION
                })
            }),
            Property::<Self>::always("loud_speech_stops_audio", |_, state| {
                (state.played.and(state.measure_speech())).is_none_or(|(speech, duration)| {
                    speech == Speech::Quiet || duration <= MAX_STALE_DURATION
                })
            }),
            Property::<Self>::always("replaced_owner_is_silent", |_, state| {
                !state.is_owner_replaced || state.played.is_none()
            }),
            Property::<Self>::sometimes("audio_plays_through_a_pause", |_, state| {
                state.played.is_some() && state.now - state.stamp.clock > 4 * MAX_STALE_DURATION
            }),
            Property::<Self>::sometimes("next_epoch_plays", |_, state| {
                (state.played).is_some_and(|frame| frame.epoch > Epoch::default())
            }),
            Property::<Self>::sometimes("owner_is_replaced", |_, state| state.is_owner_replaced),
        ]
    }
}

pub fn check_variants(depth: usize) -> bool {
    let speech_violations = ["no_start_over_speech", "loud_speech_stops_audio"];
    let variants: [(Rules, &[&str]); _] = [
        (Rules::Production, &[]),
        (Rules::CancelsWithoutConfirmation, &["no_stale_audio"]),
        (Rules::TimesExpiryByControllerClock, &["no_stale_audio"]),
        (
            Rules::AcceptsAnySerial,
            &["no_stale_audio", "replaced_owner_is_silent"],
        ),
        (Rules::IgnoresUnreadInput, &speech_violations),
        (Rules::FlagsNothing, &speech_violations),
        (Rules::HasOneThreshold, &["no_start_over_speech"]),
        (
            Rules::ReplacesOwnerAfterShortFence,
            &["replaced_owner_is_silent"],
        ),
    ];
    let results = variants.map(|(rules, violations)| {
        let name = format!("fence, {rules:?}");
        check_model(&name, rules, depth, violations.iter().copied())
    });
    !results.contains(&false)
}
