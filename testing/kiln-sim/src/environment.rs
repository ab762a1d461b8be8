//! The state outside the processes: time, randomness, faults, storage and the recorded history.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kiln_archive::Archive;
use kiln_bench::FinishedCall;
use kiln_claims::api::LedgerEntry;
use kiln_protocol::{Timestamp, ZONE_COUNT};
use kiln_store::{DiskSnapshot, MemoryDisk};
use rand::{Rng, SeedableRng};

use crate::benchmark::build_benchmark_disks;
use crate::carrier::network::CarrierNetwork;
use crate::fault::ActiveFaults;
use crate::log_pool::PoolState;
use crate::network::EndpointId;
use crate::{NodeKind, Outcome, Scenario, TraceEntry, TraceEvent, Trigger};

pub(crate) type SimulationRng = rand::rngs::SmallRng;

/// Small, so that a short simulation creates and deletes many segments.
const SEGMENT_BYTES: u32 = 64 << 10;
const DISK_QUOTA_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Event {
    Wake(NodeKind),
    /// The oldest segment that this endpoint sent may be due.
    Deliver(EndpointId),
    /// The node's host has started or stopped it.
    Reassign(NodeKind),
    StartFault(usize),
    EndFault(usize),
}

/// Names the directory of one replica. A declared one has its zone as the host, and group 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DiskKey {
    pub(crate) host: u32,
    pub(crate) group: u16,
}

impl DiskKey {
    pub(crate) fn get_zone(self) -> u32 {
        self.host % ZONE_COUNT
    }
}

pub(crate) struct Disk {
    pub(crate) device: MemoryDisk,
    /// Recent states, for a rollback.
    pub(crate) snapshots: VecDeque<DiskSnapshot>,
    /// Synced data was destroyed, and the replica has not recovered yet.
    pub(crate) is_damaged: bool,
    /// A process of a pool's replica has claimed its slot with this disk.
    pub(crate) has_claim: bool,
}

impl Default for Disk {
    fn default() -> Self {
        Self {
            device: MemoryDisk::new(SEGMENT_BYTES, DISK_QUOTA_BYTES),
            snapshots: VecDeque::new(),
            is_damaged: false,
            has_claim: false,
        }
    }
}

pub(crate) struct Environment<'a> {
    pub(crate) scenario: &'a Scenario,
    pub(crate) true_time: Timestamp,
    pub(crate) rng: SimulationRng,
    pub(crate) faults: ActiveFaults,
    pub(crate) disks: BTreeMap<DiskKey, Disk>,
    pub(crate) pool: PoolState,
    pub(crate) archive: Archive,
    pub(crate) ledger: Vec<LedgerEntry>,
    pub(crate) finished_calls: Vec<FinishedCall>,
    pub(crate) carrier_network: CarrierNetwork,
    /// The deaths of gateways. No other fault excuses a lost frame.
    pub(crate) gateway_deaths: kiln_check::FaultHistory,
    pub(crate) outcome: Outcome,
    events: BinaryHeap<Reverse<(Timestamp, Event)>>,
    /// Indexes of the scenario's faults whose trigger has not occurred.
    untriggered_faults: Vec<usize>,
}

impl<'a> Environment<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let mut gateway_deaths = kiln_check::FaultHistory::default();
        gateway_deaths.has_carrier_network = scenario.workload.carrier_network.is_some();
        Self {
            scenario,
            true_time: Timestamp::ZERO,
            rng: SimulationRng::seed_from_u64(scenario.seed),
            faults: ActiveFaults::default(),
            disks: (scenario.benchmark.iter())
                .flat_map(|_| build_benchmark_disks())
                .collect(),
            pool: PoolState::default(),
            archive: Archive::in_memory(),
            ledger: Vec::new(),
            finished_calls: Vec::new(),
            carrier_network: CarrierNetwork::new(scenario),
            gateway_deaths,
            outcome: Outcome::new(scenario.seed, scenario.class),
            events: BinaryHeap::new(),
            untriggered_faults: (0..scenario.faults.len()).collect(),
        }
    }

    pub(crate) fn schedule_event(&mut self, due_at: Timestamp, event: Event) {
        self.events
            .push(Reverse((due_at.max(self.true_time), event)));
    }

    /// Advances true time to the next event and returns it.
    pub(crate) fn pop_event(&mut self) -> Option<Event> {
        let Reverse((due_at, event)) = self.events.pop()?;
        self.true_time = due_at;
        Some(event)
    }

    /// Schedules the next fault that waits for `trigger`. Returns whether there was one.
    pub(crate) fn fire_trigger(&mut self, trigger: Trigger) -> bool {
        let faults = &self.scenario.faults;
        let index = self
            .untriggered_faults
            .extract_if(.., |index| faults[*index].trigger == trigger)
            .next();
        index
            .inspect(|&index| {
                self.schedule_event(
                    self.true_time + faults[index].delay,
                    Event::StartFault(index),
                )
            })
            .is_some()
    }

    /// Returns the disk of the replica that `node` must run.
    pub(crate) fn find_disk_key(&self, node: NodeKind) -> Option<DiskKey> {
        match node {
            NodeKind::Log(zone) => Some(DiskKey {
                host: zone,
                group: 0,
            }),
            NodeKind::PoolReplica(host, _) => {
                (self.pool.assignments.get(&node)).map(|&group| DiskKey { host, group })
            }
            _ => None,
        }
    }

    /// Whether `node` has nothing to run.
    pub(crate) fn is_unassigned(&self, node: NodeKind) -> bool {
        match (node, &self.scenario.benchmark) {
            (NodeKind::PoolReplica(..), _) => self.find_disk_key(node).is_none(),
            (NodeKind::Worker(stage, index), Some(benchmark)) => {
                index >= benchmark.worker_counts[stage as usize]
            }
            _ => false,
        }
    }

    pub(crate) fn draw_delay(&mut self, range_us: Range<u64>) -> Duration {
        Duration::from_micros(self.rng.random_range(range_us))
    }

    pub(crate) fn get_elapsed_time(&self) -> Duration {
        self.true_time - Timestamp::ZERO
    }

    pub(crate) fn record_event(&mut self, node: NodeKind, event: TraceEvent) {
        self.outcome.trace.push(TraceEntry {
            time: self.get_elapsed_time(),
            node,
            event,
        });
    }
}
