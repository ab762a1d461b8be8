//! What a simulation reports.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use kiln_bench::metrics::Metrics;
use kiln_bench::timeline::CallEvent;
use kiln_claims::api::LedgerEntry;
use kiln_protocol::CallId;
use kiln_protocol::record::Record;

use crate::{Action, NodeKind, ScenarioClass};

/// The result of one scenario.
#[derive(Debug)]
pub struct Outcome {
    /// The scenario's seed.
    pub seed: u64,
    /// The scenario's class.
    pub class: ScenarioClass,
    /// The first failure of each check. Empty if the scenario passed.
    pub failures: Vec<Failure>,
    /// How often each fault and recovery path was reached.
    pub coverage: Coverage,
    /// A hash of the time and content of every delivered message.
    pub digest: u64,
    /// The notable events, in time order.
    pub trace: Vec<TraceEntry>,
    /// The packets around the first violation, in the time of its call.
    pub packet_trace: String,
    /// What the callers measured.
    pub metrics: Metrics,
    /// In a benchmark, what the nodes counted between the end of the warm-up and that of the workload.
    pub measured_counts: Coverage,
    /// The records of each archived call.
    pub records: BTreeMap<CallId, Vec<Record>>,
}

impl Outcome {
    pub(crate) fn new(seed: u64, class: ScenarioClass) -> Self {
        Self {
            seed,
            class,
            failures: Vec::new(),
            coverage: Coverage::default(),
            digest: 0,
            trace: Vec::new(),
            packet_trace: String::new(),
            metrics: Metrics::default(),
            measured_counts: Coverage::default(),
            records: BTreeMap::new(),
        }
    }

    pub(crate) fn add_failure(&mut self, check: &str, evidence: String) {
        if self.failures.iter().all(|failure| failure.check != check) {
            self.failures.push(Failure {
                check: check.to_owned(),
                evidence,
            });
        }
    }

    /// Formats the trace, one line for each event.
    pub fn format_trace(&self) -> impl Iterator<Item = String> {
        self.trace
            .iter()
            .filter_map(|TraceEntry { time, node, event }| {
                let text = match event {
                    TraceEvent::RecordStored => return None,
                    TraceEvent::RecordDurable {
                        call_id,
                        term,
                        record_index,
                    } => {
                        let record = self
                            .records
                            .get(call_id)
                            .and_then(|records| records.get(*record_index as usize));
                        let content = record.map_or_else(
                            || "not archived".to_owned(),
                            |record| format!("{record:?}"),
                        );
                        format!("{call_id} term {term} record {record_index}: {content}")
                    }
                    TraceEvent::Caller(call_id, event) => format!("{call_id} {event:?}"),
                    other => format!("{other:?}"),
                };
                Some(format!(
                    "{:9.4} {:15} {text}",
                    time.as_secs_f64(),
                    node.to_string()
                ))
            })
            .chain(self.packet_trace.lines().map(str::to_owned))
    }
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// A violation key, or the name of one of the simulator's own checks.
    pub check: String,
    /// What was observed.
    pub evidence: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.check, self.evidence)
    }
}

/// Event counts by name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<String, u64>);

impl Coverage {
    /// Adds `count` to the counter `name`.
    pub fn add_count(&mut self, name: impl fmt::Display, count: u64) {
        *self.0.entry(name.to_string()).or_default() += count;
    }
}

/// An event on one node.
#[derive(Debug)]
pub struct TraceEntry {
    /// True time since the start.
    pub time: Duration,
    /// The node.
    pub node: NodeKind,
    /// The event.
    pub event: TraceEvent,
}

/// The kinds of [`TraceEntry`].
#[derive(Debug)]
pub enum TraceEvent {
    /// A fault began.
    FaultStarted(Action),
    /// A fault ended.
    FaultEnded(Action),
    /// A replica's log gained a record.
    RecordStored,
    /// A controller learned that a record is on a quorum.
    RecordDurable {
        /// The call.
        call_id: CallId,
        /// The controller's term.
        term: u32,
        /// The index among the call's records.
        record_index: u32,
    },
    /// A `tool` worker started a request for this tool.
    ToolStarted(String),
    /// A `tool` worker answered its controller.
    ToolFinished(kiln_protocol::worker::ToolStatus),
    /// The claims system appended to its ledger.
    Ledger(LedgerEntry),
    /// A caller said or heard something.
    Caller(CallId, CallEvent),
}
