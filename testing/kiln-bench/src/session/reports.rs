//! Decides whether and when a call's carrier sends RTCP reports, and collects the line's losses for them.

use std::time::Duration;

use kiln_protocol::Timestamp;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::random::convert_ms;
use crate::speech::count_frames;
use crate::transport::rtcp::Reception;
use crate::workload::{DEFAULT_RTCP_INTERVAL_MS, Trunk};

pub(super) struct ReportSchedule {
    rng: SmallRng,
    mean_interval: Duration,
    line_delay: Duration,
    /// The arrival times at the edge of the agent frames that the line lost since the last report.
    pub lost_times: Vec<Timestamp>,
}

impl ReportSchedule {
    /// Returns `None` for a call without reports. An ideal line, whose `trunk` is `None`, has them.
    pub fn draw(trunk: Option<&Trunk>, mut rng: SmallRng) -> Option<Self> {
        let (probability, interval_ms, delay_ms) =
            trunk.map_or((1.0, DEFAULT_RTCP_INTERVAL_MS, 0.0), |trunk| {
                (
                    trunk.rtcp_probability,
                    trunk.rtcp_interval_ms,
                    trunk.delay_ms,
                )
            });
        rng.random_bool(probability).then(|| Self {
            rng,
            mean_interval: convert_ms(interval_ms),
            line_delay: convert_ms(delay_ms),
            lost_times: Vec::new(),
        })
    }

    /// Draws the number of frames until the next report (RFC 3550, section 6.3.1).
    pub fn draw_interval(&mut self) -> u32 {
        count_frames(self.mean_interval.mul_f64(self.rng.random_range(0.5..1.5)))
    }

    /// Returns what the caller has received at `time`. `unheard_time` is the arrival time at the
    /// edge of the oldest agent frame that is still on the line.
    pub fn take_reception(
        &mut self,
        time: Timestamp,
        unheard_time: Option<Timestamp>,
    ) -> Reception {
        let report_time = time - self.line_delay;
        Reception {
            report_time,
            pending_time: unheard_time.unwrap_or(report_time).min(report_time),
            lost_times: std::mem::take(&mut self.lost_times),
        }
    }
}
