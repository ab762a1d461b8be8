//! The choice of the owner, the end of a call and the close of its log, with two gateways and two terms.
//!
//! No action is forced, so a crash, a pause or a partition is an execution that omits actions. The
//! first controller keeps running after the takeover, and a controller may suspect any gateway.

use std::time::Duration;

use kiln_media::{Attachment, Effect, GatewayHealth, Gateways, MediaPaths, Route};
use kiln_protocol::Timestamp;
use kiln_protocol::frame::{LONG_FENCE_AGE, PLAYOUT_LEASE, SHORT_FENCE_AGE};
use kiln_protocol::ingest::SourceKind;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, LineClosed, SourceStarted};
use stateright::{Model, Property};

use crate::check_model;
use crate::log::{Log, build_frame};

/// The controller's wait after an unconfirmed revocation, which the `fence` model checks.
const RECALL_WAIT: Duration = Duration::from_millis(550);
const START: Timestamp = Timestamp::from_millis(10_000);

/// The gateway's side of the rules.
#[derive(Clone, Copy)]
struct Rules {
    successor_kind: SourceKind,
    lease: Duration,
    max_stamp_age: Duration,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Gateway {
    /// The index of the controller that the source is attached to.
    term: Option<usize>,
    is_accepted: bool,
    is_suspected: bool,
    frame_count: u32,
    lease_started_at: Timestamp,
    /// The stamp of the last agent frame from the current controller.
    stamped_at: Option<Timestamp>,
    has_ended: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    now: Timestamp,
    controllers: Vec<MediaPaths>,
    gateways: [Gateway; 2],
    log: Log,
    durable_log: Log,
    unsynced_record_count: u32,
    /// The gateway whose close ended the line.
    closer: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Wait {
        duration_ms: u64,
    },
    TakeOver,
    Sync,
    Suspect(usize),
    Attach(usize),
    Deliver(usize),
    SendAudio {
        term: usize,
    },
    /// The gateway's media timeout.
    ReportLoss(usize),
}

struct Suspicions([Gateway; 2]);

impl Gateways for Suspicions {
    fn get_health(&self, route: Route) -> GatewayHealth {
        match self.0[route.client_index as usize].is_suspected {
            true => GatewayHealth::Down,
            false => GatewayHealth::Healthy,
        }
    }

    fn has_restarted(&self, _: &SourceStarted) -> bool {
        false
    }

    fn is_in_grace_period(&self) -> bool {
        false
    }
}

fn build_route(index: usize) -> Route {
    Route {
        client_index: index as u32,
        stream: 0,
    }
}

fn find_owner(log: &Log) -> usize {
    let owners = log
        .list_records()
        .into_iter()
        .filter_map(|record| match record.kind? {
            Kind::OwnerChanged(owner) => Some(owner.source as usize),
            _ => None,
        });
    owners.last().unwrap_or(0)
}

impl Rules {
    fn build_attachment(&self, index: usize, is_accepted: bool) -> Attachment {
        Attachment {
            route: build_route(index),
            source: (index == 0 || is_accepted).then_some(index as u32),
            kind: [SourceKind::Stream, self.successor_kind][index],
            gateway: index.to_string(),
            instance_id: 1,
            source_key: index as u64,
            age_ms: None,
            resume_counter: 0,
            acknowledged_count: 0,
            played: Default::default(),
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let (mut effects, newest_term) = (Vec::new(), state.controllers.len() - 1);
        let (now, view) = (state.now, Suspicions(state.gateways));
        let paths = &mut state.controllers[newest_term];
        let is_attached = |gateway: &&mut Gateway| {
            gateway.term == Some(newest_term) && gateway.is_accepted && !gateway.has_ended
        };
        match action {
            Action::Wait { duration_ms } => state.now += Duration::from_millis(duration_ms),
            Action::Suspect(index) => state.gateways[index].is_suspected ^= true,
            Action::TakeOver => {
                (newest_term == 0 && state.closer.is_none()).then_some(())?;
                (state.log, state.unsynced_record_count) = (state.durable_log.clone(), 0);
                let (records, frames) = (state.log.list_records(), state.log.list_frames());
                let mut paths = MediaPaths::restore(now, &records, frames.len() as u32);
                let [first, second] = state.gateways.map(|gateway| gateway.lease_started_at);
                paths.shorten_lease_wait(now - first.max(second), |_| false);
                paths.restore_frames(now, now, &records, &frames);
                state.controllers.push(paths);
            }
            Action::Sync => {
                state.durable_log = state.log.clone();
                (0..std::mem::take(&mut state.unsynced_record_count))
                    .for_each(|_| paths.handle_durable_record());
                for gateway in state.gateways.iter_mut().filter(is_attached) {
                    gateway.lease_started_at = now;
                }
            }
            Action::Attach(index) => {
                let gateway = Some(&mut state.gateways[index])
                    .filter(|gateway| gateway.term != Some(newest_term))?;
                let attachment = self.build_attachment(index, gateway.is_accepted);
                paths
                    .attach_source(now, &attachment, &view, &mut effects)
                    .ok()?;
                (gateway.term, gateway.is_accepted, gateway.stamped_at) =
                    (Some(newest_term), false, None);
            }
            Action::Deliver(index) => {
                let gateway = Some(&mut state.gateways[index]).filter(is_attached)?;
                gateway.frame_count = 1;
                let frames = [build_frame(index as u32, 0, index as u8)];
                state.log.append_frames(
                    paths
                        .push_frames(now, index as u32, &frames, &view, &mut effects)
                        .expect("the frame is in sequence"),
                );
            }
            Action::SendAudio { term } => {
                let route = state.controllers.get_mut(term)?.record_playout()?;
                let gateway = &mut state.gateways[route.client_index as usize];
                (gateway.term == Some(term)).then(|| gateway.stamped_at = Some(now))?;
            }
            Action::ReportLoss(index) => {
                let gateway = Some(&mut state.gateways[index]).filter(is_attached)?;
                gateway.has_ended = true;
                paths.end_source(
                    build_route(index),
                    gateway.frame_count,
                    Some(CloseReason::Lost),
                );
            }
        }
        state
            .controllers
            .last_mut()?
            .advance(state.now, &Suspicions(state.gateways), &mut effects);
        let mut is_closing = false;
        for effect in effects {
            match effect {
                Effect::AppendFrames(frames) => state.log.append_frames(&frames),
                Effect::AppendRecord(kind) => {
                    if let (Kind::SourceEnded(ended), true) =
                        (&*kind, std::mem::take(&mut is_closing))
                    {
                        state.closer = Some(ended.source as usize);
                    }
                    state.unsynced_record_count += 1;
                    state.log.append_record(*kind);
                }
                Effect::Accept { route, .. } => {
                    state.gateways[route.client_index as usize].is_accepted = true
                }
                Effect::SuspendPlayout(_) => {
                    let paths = state.controllers.last_mut()?;
                    paths.set_silence_time(state.now + RECALL_WAIT)
                }
                Effect::CloseLine(reason) => {
                    is_closing = true;
                    state.log.append_record(Kind::LineClosed(LineClosed {
                        reason: reason.into(),
                    }));
                }
                _ => {}
            }
        }
        Some(())
    }

    fn can_play(&self, state: &State, index: usize) -> bool {
        let Gateway {
            lease_started_at,
            stamped_at,
            has_ended,
            ..
        } = state.gateways[index];
        !has_ended
            && state.now - lease_started_at < self.lease
            && stamped_at.is_some_and(|time| state.now - time <= self.max_stamp_age)
    }
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (mut paths, mut effects, mut log) = (
            MediaPaths::open(START, &self.build_attachment(0, true)),
            Vec::new(),
            Log::default(),
        );
        paths.log_first_source(&mut effects);
        paths.handle_durable_record();
        if let Some(Effect::AppendRecord(kind)) = effects.pop() {
            log.append_record(*kind);
        }
        let first = Gateway {
            term: Some(0),
            is_accepted: true,
            lease_started_at: START,
            ..Default::default()
        };
        let mut state = State {
            now: START,
            controllers: vec![paths],
            gateways: [first, Gateway::default()],
            durable_log: log.clone(),
            log,
            unsynced_record_count: 0,
            closer: None,
        };
        // The later states are reachable, and starting there too saves their steps.
        let mut states = vec![state.clone()];
        for action in [
            Action::TakeOver,
            Action::Wait { duration_ms: 450 },
            Action::Attach(1),
            Action::Sync,
        ] {
            self.apply_action(&mut state, action);
            states.push(state.clone());
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.now - START < Duration::from_millis(1200) {
            actions.extend([100, 450].map(|duration_ms| Action::Wait { duration_ms }));
        }
        actions.extend([Action::TakeOver, Action::Sync]);
        for index in 0..2 {
            actions.extend(
                [
                    Action::Suspect,
                    Action::Attach,
                    Action::Deliver,
                    Action::ReportLoss,
                ]
                .map(|build| build(index)),
            );
            actions.push(Action::SendAudio { term: index });
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("only_the_logged_owner_plays", |rules, state| {
                !rules.can_play(state, 1 - find_owner(&state.durable_log))
            }),
            Property::<Self>::always("former_owner_cannot_end_the_call", |_, state| {
                state.closer != Some(0) || find_owner(&state.log) == 0
            }),
            Property::<Self>::always("log_is_open_while_a_source_may_have_frames", |_, state| {
                state
                    .controllers
                    .last()
                    .is_some_and(MediaPaths::has_open_source)
                    || state
                        .gateways
                        .iter()
                        .all(|gateway| gateway.has_ended || !gateway.is_accepted)
            }),
            Property::<Self>::sometimes("successor_plays_after_a_takeover", |rules, state| {
                rules.can_play(state, 1)
                    && state.gateways.map(|gateway| gateway.term) == [Some(0), Some(1)]
            }),
            Property::<Self>::sometimes("successor_ends_the_call", |_, state| {
                state.closer == Some(1)
            }),
        ]
    }
}

pub fn check_variants(depth: usize) -> bool {
    let rules = Rules {
        successor_kind: SourceKind::Invited,
        lease: PLAYOUT_LEASE,
        max_stamp_age: LONG_FENCE_AGE,
    };
    let violation = Some("only_the_logged_owner_plays");
    check_model("ownership, SIP", rules, depth, None)
        & check_model("ownership, Twilio", Rules { successor_kind: SourceKind::Stream, ..rules }, depth, None)
        & check_model("ownership without a lease", Rules { lease: Duration::MAX, ..rules }, depth, violation)
        // A lease that starts at the receipt of an acknowledgement, or that leaves out pauses.
        & check_model("ownership with a delayed lease", Rules { lease: PLAYOUT_LEASE + SHORT_FENCE_AGE, ..rules }, depth, violation)
        & check_model("ownership without the fence", Rules { max_stamp_age: Duration::MAX, ..rules }, depth, violation)
}
