//! Decides who dials and when: closed-loop slots, open-loop arrivals and redials.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;

use super::{GeneratorSettings, Shard};
use crate::caller::{Persona, PersonaSettings, ReplyLengths};
use crate::outcome::OutcomeHistory;
use crate::overflow::{MAX_ATTEMPT_COUNT, PeopleCounts};
use crate::random::{convert_ms, derive_rng, derive_seed, draw_poisson_gap};
use crate::schedule::{Load, Schedule};
use crate::speech::Composer;
use crate::workload::Workload;

/// Delay before a caller who gave up is replaced.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// The claims server treats the prefixes 00 and 99 as unknown and foreign policies.
const POLICY_NUMBERS: std::ops::Range<u64> = 1_000_000_000..9_000_000_000;

/// Who a caller is. It persists across redials.
#[derive(Debug)]
pub(super) struct Identity {
    pub caller_number: String,
    pub trunk_index: usize,
    pub type_index: usize,
    pub is_redial: bool,
    /// The closed-loop slot and the index among its callers; `None` in an open loop.
    slot: Option<(u64, u64)>,
    redial_rng: SmallRng,
    pub overflow_rng: SmallRng,
    pub history: OutcomeHistory,
    attempt_count: u32,
    is_served: bool,
    /// The person counts as settled or as unsettled.
    is_counted: bool,
}

enum PendingDial {
    Slot {
        slot: u64,
        generation: u64,
    },
    /// A closed-loop caller leaves.
    Departure {
        slot: u64,
        generation: u64,
    },
    Arrival {
        index: u64,
    },
    Redial(Box<(Identity, Persona)>),
}

pub(super) struct Population {
    workload: Rc<Workload>,
    schedule: Rc<Schedule>,
    shard: Shard,
    number_prefix: u16,
    composers: Vec<Rc<Composer>>,
    reply_lengths: ReplyLengths,
    /// Keyed by time, then insertion order.
    pending_dials: BTreeMap<(Duration, u64), PendingDial>,
    insertion_count: u64,
    /// This shard's closed-loop callers, those waiting to redial included.
    caller_count: u64,
    /// Every shard draws the same arrivals and keeps its share, so shard counts do not alter a run.
    arrival_rng: SmallRng,
}

/// Returns which of `shard_count` shards plays the caller whose number is `caller_number`.
pub(crate) fn find_shard_index(
    caller_number: &str,
    slot_count: u64,
    shard_count: usize,
) -> Option<usize> {
    let caller_index: u64 = caller_number.get("+1".len() + 5..)?.parse().ok()?;
    let item_index = match caller_index % 2 {
        0 => (caller_index / 2).checked_rem(slot_count)?,
        _ => caller_index / 2,
    };
    Some(item_index as usize % shard_count)
}

impl Population {
    pub fn new(
        settings: &GeneratorSettings,
        workload: Rc<Workload>,
        schedule: Rc<Schedule>,
    ) -> Self {
        let mut population = Self {
            composers: workload
                .caller_types
                .values()
                .map(|caller_type| Rc::new(Composer::new(caller_type, &settings.scores)))
                .collect(),
            arrival_rng: derive_rng(workload.seed, "arrivals", 0),
            workload,
            schedule,
            shard: settings.shard,
            number_prefix: settings.number_prefix,
            reply_lengths: ReplyLengths::default(),
            pending_dials: BTreeMap::new(),
            insertion_count: 0,
            caller_count: 0,
        };
        for slot in
            (0..population.schedule.get_slot_count()).filter(|&slot| settings.shard.contains(slot))
        {
            population.schedule_slot(slot, 0, slot, Duration::ZERO);
        }
        population.schedule_arrival(0, Duration::ZERO);
        population
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.pending_dials.keys().next().map(|(time, _)| *time)
    }

    /// Returns the next caller who dials at or before `now`.
    pub fn poll_dial(&mut self, now: Duration) -> Option<(Identity, Persona)> {
        loop {
            let ((time, _), dial) = self
                .pending_dials
                .first_entry()
                .filter(|entry| entry.key().0 <= now)?
                .remove_entry();
            match dial {
                PendingDial::Redial(caller) => return Some(*caller),
                PendingDial::Departure { slot, generation } => {
                    self.caller_count -= 1;
                    let rank = self.caller_count * u64::from(self.shard.count)
                        + u64::from(self.shard.index);
                    self.schedule_slot(slot, generation + 1, rank, time);
                }
                PendingDial::Slot { slot, generation } => {
                    self.caller_count += 1;
                    let caller_index = (generation * self.schedule.get_slot_count() + slot) * 2;
                    return Some(self.create_caller(caller_index, Some((slot, generation)), time));
                }
                PendingDial::Arrival { index } => {
                    self.schedule_arrival(index + 1, time);
                    if self.shard.contains(index) {
                        return Some(self.create_caller(index * 2 + 1, None, time));
                    }
                }
            }
        }
    }

    /// Handles the end of a call attempt. `has_failed` is set after a refusal, a dropped call or a
    /// silence timeout.
    pub fn handle_call_end(
        &mut self,
        time: Duration,
        mut identity: Identity,
        persona: Persona,
        has_failed: bool,
        counts: &mut PeopleCounts,
    ) {
        let traffic = &self.workload.traffic;
        let redials = has_failed && identity.redial_rng.random_bool(traffic.redial_probability);
        if (!redials || identity.attempt_count >= MAX_ATTEMPT_COUNT)
            && time < self.schedule.get_end()
        {
            counts.unsettled += u64::from(!std::mem::replace(&mut identity.is_counted, true));
        }
        if redials {
            let delay =
                convert_ms(traffic.redial_delay_s.sample(&mut identity.redial_rng) * 1000.0);
            identity.is_redial = true;
            self.schedule_dial(
                time + delay.max(crate::FRAME_DURATION),
                PendingDial::Redial(Box::new((identity, persona))),
            );
        } else if let Some((slot, generation)) = identity.slot {
            let delay = REPLACEMENT_DELAY * u32::from(has_failed);
            self.schedule_dial(time + delay, PendingDial::Departure { slot, generation });
        }
    }

    /// Fills `slot` once the target exceeds `rank`, the number of callers in all shards before this one.
    fn schedule_slot(&mut self, slot: u64, generation: u64, rank: u64, earliest: Duration) {
        if let Some(time) = self.schedule.find_slot_activation(rank, earliest) {
            self.schedule_dial(time, PendingDial::Slot { slot, generation });
        }
    }

    fn schedule_arrival(&mut self, index: u64, previous_time: Duration) {
        let mut phases = self
            .schedule
            .phases
            .iter()
            .filter(|phase| phase.interval.end > previous_time);
        let time = phases.find_map(|phase| {
            let Load::Open { arrivals_per_s } = phase.load else {
                return None;
            };
            let time = previous_time.max(phase.interval.start)
                + draw_poisson_gap(arrivals_per_s, &mut self.arrival_rng);
            (time < phase.interval.end).then_some(time)
        });
        if let Some(time) = time {
            self.schedule_dial(time, PendingDial::Arrival { index });
        }
    }

    fn schedule_dial(&mut self, time: Duration, dial: PendingDial) {
        if time < self.schedule.get_end() {
            self.insertion_count += 1;
            self.pending_dials
                .insert((time, self.insertion_count), dial);
        }
    }

    fn create_caller(
        &self,
        caller_index: u64,
        slot: Option<(u64, u64)>,
        time: Duration,
    ) -> (Identity, Persona) {
        let workload = &self.workload;
        let seed = derive_seed(workload.seed, "caller", caller_index);
        let mut rng = derive_rng(seed, "identity", 0);
        let caller_mix = &workload.phases[self.schedule.get_phase_index(time)].caller_mix;
        let type_index = draw_index(
            workload
                .caller_types
                .keys()
                .map(|name| caller_mix.get(name).copied().unwrap_or(0.0)),
            &mut rng,
        );
        let trunk_index = draw_index(workload.trunks.values().map(|trunk| trunk.weight), &mut rng);
        let policy_number = if rng.random_bool(workload.traffic.hot_policy_probability) {
            let hot_index = rng.random_range(0..workload.traffic.hot_policy_count);
            derive_rng(workload.seed, "hot policy", hot_index.into()).random_range(POLICY_NUMBERS)
        } else {
            rng.random_range(POLICY_NUMBERS)
        };
        let identity = Identity {
            caller_number: format!("+1{:05}{caller_index:09}", self.number_prefix),
            trunk_index,
            type_index,
            is_redial: false,
            slot,
            redial_rng: derive_rng(seed, "redial", 0),
            overflow_rng: derive_rng(seed, "overflow", 0),
            history: OutcomeHistory::default(),
            attempt_count: 0,
            is_served: false,
            is_counted: false,
        };
        let persona = Persona::new(PersonaSettings {
            seed,
            composer: Rc::clone(&self.composers[type_index]),
            reply_lengths: self.reply_lengths.clone(),
            policy_number,
            lookup_probability: workload.claims.lookup_probability,
            noise_bursts_per_min: workload.trunks[trunk_index].noise_bursts_per_min,
            run_end: self.schedule.get_end(),
        });
        (identity, persona)
    }
}

impl Identity {
    pub fn record_attempt(&mut self, counts: &mut PeopleCounts) {
        counts.count += u64::from(self.attempt_count == 0);
        self.attempt_count += 1;
    }

    /// Records that the person is admitted, or holds the promise of a callback.
    pub fn record_settlement(&mut self, counts: &mut PeopleCounts) {
        counts.settled += u64::from(!std::mem::replace(&mut self.is_counted, true));
    }

    pub fn record_admission(&mut self, counts: &mut PeopleCounts) {
        counts.served += u64::from(!std::mem::replace(&mut self.is_served, true));
        self.record_settlement(counts);
    }

    /// Draws the seed of a call's line and audio.
    pub fn draw_call_seed(&mut self) -> u64 {
        self.redial_rng.random()
    }
}

fn draw_index(weights: impl Iterator<Item = f64>, rng: &mut SmallRng) -> usize {
    rng.sample(WeightedIndex::new(weights).expect("validated weights sum to 1"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_names_the_shard_of_a_caller_in_a_slot_and_of_an_arrival() {
        let workload = Workload::load("overload".as_ref()).unwrap();
        let mut settings = GeneratorSettings {
            schedule: Schedule::new(&workload, 20, 1.0),
            workload,
            scores: kiln_models::Profile::load(None).unwrap().end_of_turn_score,
            start: kiln_protocol::Timestamp::ZERO,
            shard: Shard { index: 0, count: 3 },
            number_prefix: 7,
        };
        for index in 0..3 {
            settings.shard.index = index;
            let (workload, schedule) = (settings.workload.clone(), settings.schedule.clone());
            let mut population = Population::new(&settings, workload.into(), schedule.into());
            let (mut caller_count, slot_count) = (0, settings.schedule.get_slot_count());
            while let Some(time) = population.get_deadline() {
                if let Some((identity, persona)) = population.poll_dial(time) {
                    let shard_index = find_shard_index(&identity.caller_number, slot_count, 3);
                    assert_eq!(shard_index, Some(index as usize));
                    let (end, counts) = (time + Duration::from_secs(5), &mut Default::default());
                    population.handle_call_end(end, identity, persona, false, counts);
                    caller_count += 1;
                }
            }
            assert!(caller_count > slot_count, "{caller_count}");
        }
    }
}
