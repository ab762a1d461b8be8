//! One SIP dialog whose re-INVITEs are delayed and reordered while its owner changes.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::check_model;

const GATEWAY_COUNT: u8 = 3;
const MAX_OWNER_NUMBER: u8 = 4;

#[derive(Clone, Copy)]
struct Rules {
    has_sequence_ranges: bool,
    has_version_ranges: bool,
    /// Whether an owner that already has the audio sends a re-INVITE too.
    always_reinvites: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Offer {
    gateway: u8,
    sequence: u8,
    version: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    owner_number: u8,
    owner: u8,
    /// The carrier's current session.
    accepted: Offer,
    /// The last exchange that its owner logged.
    logged: Offer,
    in_flight: BTreeSet<Offer>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ChangeOwner(u8),
    Deliver(Offer),
}

impl Model for Rules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.owner_number < MAX_OWNER_NUMBER {
            actions.extend((0..GATEWAY_COUNT).map(Action::ChangeOwner));
        }
        actions.extend(state.in_flight.iter().copied().map(Action::Deliver));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::ChangeOwner(gateway) => {
                (state.owner, state.owner_number) = (gateway, state.owner_number + 1);
                let choose_number = |has_ranges, logged: u8| {
                    if has_ranges {
                        state.owner_number
                    } else {
                        logged + 1
                    }
                };
                let offer = Offer {
                    gateway,
                    sequence: choose_number(self.has_sequence_ranges, state.logged.sequence),
                    version: choose_number(self.has_version_ranges, state.logged.version),
                };
                if self.always_reinvites || state.accepted.gateway != gateway {
                    state.in_flight.insert(offer);
                }
            }
            Action::Deliver(offer) => {
                state.in_flight.remove(&offer);
                if offer.sequence > state.accepted.sequence {
                    state.accepted.sequence = offer.sequence;
                    // A carrier takes an offer with the current version for a refresh.
                    if offer.version != state.accepted.version {
                        state.accepted = offer;
                    }
                    if offer.gateway == state.owner {
                        state.logged = offer;
                    }
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("audio_reaches_the_owner", |_, state| {
                !state.in_flight.is_empty() || state.accepted.gateway == state.owner
            }),
            Property::<Self>::sometimes("last_owner_is_accepted", |_, state| {
                state.accepted.sequence == MAX_OWNER_NUMBER
            }),
        ]
    }
}

pub fn check_variants() -> bool {
    let rules = Rules {
        has_sequence_ranges: true,
        has_version_ranges: true,
        always_reinvites: true,
    };
    let check_rules = |name, rules, is_safe: bool| {
        check_model(
            name,
            rules,
            usize::MAX,
            (!is_safe).then_some("audio_reaches_the_owner"),
        )
    };
    check_rules("signalling", rules, true)
        & check_rules(
            "signalling with shared CSeq numbers",
            Rules {
                has_sequence_ranges: false,
                ..rules
            },
            false,
        )
        & check_rules(
            "signalling with shared SDP versions",
            Rules {
                has_version_ranges: false,
                ..rules
            },
            false,
        )
        & check_rules(
            "signalling without a re-INVITE from a returning owner",
            Rules {
                always_reinvites: false,
                ..rules
            },
            false,
        )
}
