//! One direction of a telephone line: fixed delay, order-preserving jitter and burst loss.

use std::time::Duration;

use kiln_models::LogNormal;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::random::{convert_ms, derive_rng, draw_ms};
use crate::workload::Trunk;

/// What the line does to one frame.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Transit {
    /// When the frame arrives, or would have arrived.
    pub arrival_time: Duration,
    pub is_lost: bool,
}

#[derive(Debug)]
pub(crate) struct Line {
    rng: SmallRng,
    delay: Duration,
    jitter_ms: Option<LogNormal>,
    /// Probability of a loss after a delivered frame.
    burst_start_probability: f64,
    /// Probability of a loss after a lost frame.
    burst_continue_probability: f64,
    previous: Transit,
}

impl Line {
    pub fn new(trunk: &Trunk, rng: SmallRng) -> Self {
        let burst_end_probability = 1.0 / trunk.loss_burst_frames;
        Self {
            rng,
            delay: convert_ms(trunk.delay_ms),
            jitter_ms: Some(trunk.jitter_ms),
            burst_start_probability: burst_end_probability * trunk.loss_probability
                / (1.0 - trunk.loss_probability),
            burst_continue_probability: 1.0 - burst_end_probability,
            previous: Transit::default(),
        }
    }

    /// Creates a line without delay, jitter or loss.
    pub fn new_ideal() -> Self {
        Self {
            rng: derive_rng(0, "line", 0),
            delay: Duration::ZERO,
            jitter_ms: None,
            burst_start_probability: 0.0,
            burst_continue_probability: 0.0,
            previous: Transit::default(),
        }
    }

    /// Draws the transit of the frame that enters the line at `send_time`.
    pub fn transmit_frame(&mut self, send_time: Duration) -> Transit {
        let jitter = self
            .jitter_ms
            .as_ref()
            .map_or(Duration::ZERO, |jitter| draw_ms(jitter, &mut self.rng));
        let loss_probability = if self.previous.is_lost {
            self.burst_continue_probability
        } else {
            self.burst_start_probability
        };
        self.previous = Transit {
            arrival_time: (send_time + self.delay + jitter).max(self.previous.arrival_time),
            is_lost: self.rng.random::<f64>() < loss_probability,
        };
        self.previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FRAME_DURATION, Workload};

    #[test]
    fn loss_share_burst_length_and_order_match_the_trunk() {
        let mut trunk = Workload::get_stock("peak").unwrap().trunks["carrier_b"].clone();
        (
            trunk.loss_probability,
            trunk.loss_burst_frames,
            trunk.delay_ms,
        ) = (0.05, 3.0, 30.0);
        let mut line = Line::new(&trunk, derive_rng(1, "line", 0));
        let transits: Vec<_> = (0..200_000)
            .map(|index| line.transmit_frame(FRAME_DURATION * index))
            .collect();

        let lost_count = transits.iter().filter(|transit| transit.is_lost).count() as f64;
        let burst_count = transits
            .windows(2)
            .filter(|pair| !pair[0].is_lost && pair[1].is_lost)
            .count() as f64;
        assert!((lost_count / 200_000.0 - 0.05).abs() < 0.004);
        assert!((lost_count / burst_count - 3.0).abs() < 0.2);
        assert!(transits.is_sorted_by_key(|transit| transit.arrival_time));

        let mut delays: Vec<_> = (0..)
            .zip(&transits)
            .map(|(index, transit)| transit.arrival_time - FRAME_DURATION * index)
            .collect();
        delays.sort();
        assert!(delays[100_000].abs_diff(Duration::from_millis(32)) < Duration::from_micros(100));
    }
}
