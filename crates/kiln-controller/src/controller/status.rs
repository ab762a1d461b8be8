//! Readiness and metrics.

use kiln_liveness::Load;
use kiln_protocol::Timestamp;
use kiln_protocol::node::{Histogram, NodeStatus};

use super::Controller;
use crate::admission::Refusal;

macro_rules! define_metrics {
    ($($name:ident,)*) => {
        /// Totals since the controller started.
        #[derive(Default)]
        pub(super) struct Metrics {
            $(pub $name: u64,)*
            pub refusal_counts: [u64; Refusal::NAMES.len()],
            /// By the name of the resource.
            pub shed_counts: std::collections::BTreeMap<&'static str, u64>,
            pub takeover_duration: Histogram,
        }

        impl Metrics {
            fn list_counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
                [$((stringify!($name), self.$name),)*].into_iter()
            }
        }
    };
}

define_metrics! {
    calls_admitted,
    calls_closed,
    // Calls that left by their client's choice, in a drain, and to a higher term.
    calls_detached,
    calls_drained,
    calls_fenced,
    caller_frames,
    agent_frames,
    takeovers,
    // Includes false reports of orphans and stale resumes.
    takeover_failures,
    // The records that takeovers read, and those that snapshots spared them.
    takeover_records,
    takeover_omitted_records,
    orphans_adopted,
    // Requests to gateways to adopt a call.
    adoption_requests,
    owner_changes,
    source_changes,
    late_frames,
    // Calls released because their log writes were refused.
    append_failures,
    // Connections closed for a malformed message.
    protocol_errors,
}

impl Controller {
    /// Returns whether a log group, a worker of every stage and the fixed prompts are available.
    pub fn is_ready(&self, now: Timestamp) -> bool {
        self.check_readiness(now).is_ok()
    }

    pub(super) fn check_readiness(&self, now: Timestamp) -> Result<(), Refusal> {
        if self.drain.is_some() {
            Err(Refusal::Draining)
        } else if !self.agents.has_default_prompts() || !self.scheduler.has_every_stage() {
            Err(Refusal::NotReady)
        } else if !self.writer.can_open(now) {
            Err(Refusal::Log)
        } else {
            Ok(())
        }
    }

    /// Returns how many new calls would be admitted now.
    pub(super) fn count_free_slots(&self, now: Timestamp) -> Result<u32, Refusal> {
        self.check_readiness(now)?;
        if self.shedding.has_backlog || self.writer.count_background_calls() > 0 {
            return Err(Refusal::Backlog);
        }
        self.admission.count_free_slots()
    }

    /// Returns the load by which clients place calls. A controller that takes none adds no capacity.
    pub(super) fn report_load(&self) -> Load {
        let mut load = self.admission.get_load();
        if self.shedding.is_starved {
            load.limit = load.limit.min(load.call_count);
        }
        Load {
            limit: if self.can_take_over() { load.limit } else { 0 },
            ..load
        }
    }

    /// Builds the status that the node publishes.
    pub fn build_status(&self, now: Timestamp) -> NodeStatus {
        let mut status = NodeStatus {
            is_ready: self.is_ready(now),
            ..Default::default()
        };
        let log = self.writer.statistics();
        let other_counters = [
            ("calls_refused", self.clients.refusals.count),
            ("log_retransmissions", log.retransmissions),
            ("log_replica_overflows", log.replica_overflows),
            ("log_omitted_agent_frames", log.omitted_agent_frames),
            ("log_journaled_agent_frames", log.journaled_agent_frames),
            ("takeover_retries", log.takeover_retries),
        ];
        let counters = self
            .metrics
            .list_counters()
            .chain(self.context.metrics.list_counters())
            .chain(other_counters);
        status
            .counters
            .extend(counters.map(|(name, value)| (name.to_owned(), value)));
        for (reason, count) in Refusal::NAMES.iter().zip(self.metrics.refusal_counts) {
            status
                .counters
                .insert(format!("refusals{{reason=\"{reason}\"}}"), count);
        }
        for (resource, count) in &self.metrics.shed_counts {
            (status.counters).insert(format!("calls_shed{{resource=\"{resource}\"}}"), *count);
        }
        let gauges = [
            ("calls_active", f64::from(self.admission.reservations.count)),
            ("call_limit", f64::from(self.admission.get_quota())),
            (
                "cluster_call_limit",
                f64::from(self.admission.compute_cluster_limit().0),
            ),
            ("calls_ringing", self.admission.ringing_calls.len() as f64),
            ("calls_hosted", self.calls.len() as f64),
            (
                "call_capacity",
                f64::from(self.admission.settings.rated_call_count),
            ),
            (
                "min_speculation_confidence",
                f64::from(self.context.load.min_speculation_confidence),
            ),
        ];
        status
            .gauges
            .extend(gauges.map(|(name, value)| (name.to_owned(), value)));
        for budget in (self.admission.list_budgets()).filter(|budget| budget.limit < u32::MAX) {
            let name = format!("call_budget{{resource=\"{}\"}}", budget.resource.name());
            status.gauges.insert(name, budget.limit.into());
        }
        let histograms = [
            ("reply_latency", &self.context.metrics.reply_latency),
            ("takeover_duration", &self.metrics.takeover_duration),
        ];
        status
            .histograms
            .extend(histograms.map(|(name, histogram)| (name.to_owned(), histogram.clone())));
        self.clients.write_status(&mut status);
        self.scheduler.add_to_status(&mut status);
        self.agents.write_status(&self.scheduler, &mut status);
        status
    }
}
