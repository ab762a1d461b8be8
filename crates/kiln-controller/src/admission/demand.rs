//! Estimates the worker slots that a call needs, and from that the calls that the pools can serve.

use std::time::Duration;

use kiln_protocol::node::Stage;

use crate::settings::AdmissionSettings;

/// An estimate averages this many call-seconds, which keeps its error near 5%, within the limits below.
const WINDOW_CALL_SECONDS: f64 = 1000.0;
const MIN_WINDOW_S: f64 = 10.0;
const MAX_WINDOW_S: f64 = 60.0;

/// A controller's part of one worker pool.
#[derive(Clone, Copy, Default)]
pub(crate) struct PoolSample {
    /// The slots of each available worker, divided by its number of controllers.
    pub slot_count: f64,
    /// The established calls' requests that are on a worker, not counting hedges.
    pub request_count: f64,
}

pub(crate) type PoolSamples = [PoolSample; Stage::ALL.len()];

pub(super) struct SlotDemand {
    /// `tool` is excluded: its slots wait on an external system and delay no reply.
    slots_per_call: [(Stage, f64); 4],
    /// The number of calls that would fill the scarcest pool.
    pub saturating_call_count: f64,
}

impl SlotDemand {
    pub fn new(settings: &AdmissionSettings) -> Self {
        let initial = &settings.initial_slots_per_call;
        Self {
            slots_per_call: [
                (Stage::Asr, initial.asr),
                (Stage::TurnDetector, initial.turn_detector),
                (Stage::Reasoning, initial.reasoning),
                (Stage::Tts, initial.tts),
            ],
            saturating_call_count: f64::INFINITY,
        }
    }

    /// Records `samples` of `call_count` established calls, which stand for `interval`.
    pub fn record_samples(&mut self, samples: &PoolSamples, call_count: u32, interval: Duration) {
        let call_count = f64::from(call_count);
        let window_s = (WINDOW_CALL_SECONDS / call_count).clamp(MIN_WINDOW_S, MAX_WINDOW_S);
        self.saturating_call_count = f64::INFINITY;
        for (stage, slots_per_call) in &mut self.slots_per_call {
            let sample = samples[*stage as usize];
            // Without a worker the controller is not ready, and nothing is known about the demand.
            if sample.slot_count == 0.0 {
                continue;
            }
            if call_count > 0.0 {
                // Queued requests use no slot.
                let busy_count = sample.request_count.min(sample.slot_count);
                *slots_per_call +=
                    (busy_count / call_count - *slots_per_call) * interval.as_secs_f64() / window_s;
            }
            self.saturating_call_count = self
                .saturating_call_count
                .min(sample.slot_count / *slots_per_call);
        }
    }
}
