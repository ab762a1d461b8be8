//! Lets new calls ring, and opens or refuses them as admission decides.

use kiln_call::{Call, Snapshotter};
use kiln_liveness::{LoopSample, MachineSample};
use kiln_media::{MediaPaths, Route};
use kiln_protocol::ingest::{Open, RefusalReason, Released, controller_control};
use kiln_protocol::record::{CallOpened, record};

use super::Controller;
use super::host::Removed;
use super::table::{Continuation, HostedCall};
use crate::admission::{Refusal, RingingCall};
use crate::agents::CallAgent;
use crate::settings::AdmissionSettings;

impl Controller {
    /// Records the load of this controller's event loop and machine, every 250 ms.
    pub fn record_cpu_sample(&mut self, event_loop: LoopSample, machine: Option<MachineSample>) {
        self.admission.record_cpu_sample(event_loop, machine);
    }

    /// Replaces the rating and the other limits on new calls. Calls in progress are not affected.
    pub fn set_admission_settings(&mut self, settings: AdmissionSettings) {
        self.admission.settings = settings;
    }

    pub(super) fn handle_open(&mut self, route: Route, open: Open) {
        let now = self.context.now;
        if let Err(refusal) = self.count_free_slots(now)
            && !(open.uses_reserve() && self.admission.has_reserve(refusal))
        {
            return self.refuse_open(route, refusal);
        }
        let Some(agent) = self
            .agents
            .route_call(open.dialled_number(), &self.scheduler)
        else {
            return self.refuse_open(route, Refusal::NotReady);
        };
        self.admission.push_ringing_call(RingingCall {
            agent,
            route,
            open,
            arrived_at: now,
        });
        self.answer_ringing_calls();
    }

    /// Handles a `Detach` of a stream that has no call.
    pub(super) fn cancel_ringing_call(&mut self, route: Route) {
        let ringing_calls = &mut self.admission.ringing_calls;
        if let Some(index) = ringing_calls.iter().position(|call| call.route == route) {
            ringing_calls.remove(index);
            let released = controller_control::Kind::Released(Released::default());
            self.clients[route.client_index as usize].push_control(route.stream, released);
        }
    }

    pub(super) fn advance_admission(&mut self) {
        let now = self.context.now;
        if self.admission.is_estimate_due(now) {
            self.clients.update_max_gateway_load();
            self.clients.update_token_masking();
            let samples = self
                .scheduler
                .sample_pools(self.admission.count_controllers(), |index| {
                    self.admission.reservations.is_established(index, now)
                });
            self.admission.record_pool_samples(&samples, now);
            let list_calls = |agent| self.calls.find_indexes(|hosted| hosted.agent == agent);
            (self.agents).record_samples(&self.scheduler, &self.admission, list_calls, now);
        }
        if self.clients.poll_report_change() {
            self.admission.update_quota(
                self.clients.get_cluster_report(),
                self.writer.compute_call_limit(now),
            );
        }
        self.answer_ringing_calls();
    }

    fn answer_ringing_calls(&mut self) {
        let now = self.context.now;
        while let Some((
            RingingCall {
                route, open, agent, ..
            },
            result,
        )) = self.admission.poll_ringing_call(now)
        {
            // Only a faulty client reuses the stream of a ringing call.
            if self.clients[route.client_index as usize]
                .check_stream_is_free(route.stream)
                .is_err()
            {
                continue;
            }
            let result = (result.and(self.check_readiness(now))).and_then(|()| {
                self.writer
                    .open_call(self.unix_ms, now)
                    .map_err(|_| Refusal::Log)
            });
            match result {
                Ok(opened) => _ = self.open_call(route, opened, open, agent),
                Err(refusal) => self.refuse_open(route, refusal),
            }
        }
    }

    fn refuse_open(&mut self, route: Route, refusal: Refusal) {
        self.metrics.refusal_counts[refusal as usize] += 1;
        let reason = match refusal {
            Refusal::Log => RefusalReason::Unavailable,
            _ => RefusalReason::Overloaded,
        };
        self.clients.refuse_stream(route, reason);
        let client = &self.clients[route.client_index as usize];
        // A client that sends reports says which of its calls every controller has refused.
        self.clients.refusals.count += u64::from(client.report.is_none());
    }

    fn open_call(
        &mut self,
        route: Route,
        opened: kiln_log::OpenedCall,
        open: Open,
        agent: CallAgent,
    ) -> Result<(), Removed> {
        self.metrics.calls_admitted += 1;
        let attachment = self.build_attachment(route, &Default::default());
        let paths = MediaPaths::open(self.context.now, &attachment);
        let index = (self.calls).insert(HostedCall::new(
            opened.handle,
            opened.call_id,
            opened.resume_token,
            paths,
        ));
        self.clients[route.client_index as usize].set_call_index(route.stream, Some(index));
        self.reserve_slot(index);
        self.calls[index].agent = agent;
        self.calls[index].snapshotter =
            Some(Box::new(Snapshotter::new(opened.call_id, &self.context)));
        self.agents.select_prompts(agent, &mut self.context.prompts);
        let call_opened = CallOpened {
            agent: self.agents.get_name(agent),
            caller_number: open.caller_number.clone(),
            playout_evidence: open.playout_evidence,
        };
        self.append_host_record(
            index,
            record::Kind::CallOpened(call_opened),
            Some(Continuation::ConfirmOpen),
        )?;
        self.append_term_start(index, opened.term)?;
        if !attachment.gateway.is_empty() {
            self.append_carrier_state(index, None)?;
        }
        let playout_evidence = open.playout_evidence();
        let mut call = Box::new(Call::open(
            opened.call_id,
            opened.term,
            open.caller_number,
            &mut self.context,
        ));
        call.set_playout_evidence(playout_evidence);
        self.calls[index].call = Some(call);
        self.calls[index]
            .paths
            .log_first_source(&mut self.media_effects);
        self.advance_paths(index)
    }
}
