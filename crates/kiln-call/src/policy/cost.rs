//! Chooses the wait with the lowest expected cost. Costs are in milliseconds of delay.

use super::pauses::compute_survival;

/// The cost of a wait of `t` seconds includes `t * t` times this.
const SQUARE_COST_MS: f32 = 300.0;
/// The cost of missing the latency goal.
const LATENESS_COST_MS: f32 = 6_500.0;
/// Multiplies that cost on a noisy line, where noises already delay many replies past the goal.
const NOISY_LINE_LATENESS_FACTOR: f32 = 2.0;
/// The cost of a wait of over [`MAX_SHORT_WAIT_MS`], which sounds like a fault.
const LONG_WAIT_COST_MS: f32 = 15_000.0;
const MAX_SHORT_WAIT_MS: u32 = 2_220;
/// On a line with gaps, the cost of missing the goal by over [`DEAD_AIR_MARGIN_MS`].
const DEAD_AIR_COST_MS: f32 = 20_000.0;
const DEAD_AIR_MARGIN_MS: u32 = 300;
/// The cost of starting between two sentences, relative to that of starting inside one.
const EARLY_START_SEVERITY: f32 = 0.06;
/// A clean line has at most this many gaps or noises a minute.
const MAX_CLEAN_RATE: f32 = 2.0;

/// What disturbs the caller's line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LineQuality {
    Clean,
    Noisy,
    /// It has gaps, and perhaps noises too.
    Lossy,
}

impl LineQuality {
    /// Classifies a line by its gaps and noises per minute.
    pub fn from_rates(gap_rate: f32, noise_rate: f32) -> Self {
        if gap_rate > MAX_CLEAN_RATE {
            Self::Lossy
        } else if noise_rate > MAX_CLEAN_RATE {
            Self::Noisy
        } else {
            Self::Clean
        }
    }
}

/// What a preset and the settings that override it ask for.
#[derive(Clone, Copy)]
pub(super) struct Targets {
    pub min_wait_ms: u32,
    /// The longest wait with which a reply meets the latency goal.
    pub goal_wait_ms: u32,
    pub interruption_cost_ms: u32,
}

/// The costs at one pause.
pub(super) struct CostModel {
    pub targets: Targets,
    pub line: LineQuality,
    /// Gaps and noises per minute.
    pub disturbance_rate: f32,
    /// Below 1 for a caller who pauses for longer, and so minds a late reply less.
    pub caller_factor: f32,
}

impl CostModel {
    /// Returns the cost of the delay if the turn has ended. It never falls as `wait_ms` rises.
    fn compute_delay_cost(&self, wait_ms: u32) -> f32 {
        let goal_wait_ms = self.targets.goal_wait_ms;
        // A noise or a gap during the wait makes the reply late too.
        let late_probability = match wait_ms > goal_wait_ms {
            true => 1.0,
            false => (self.disturbance_rate * wait_ms as f32 / 60_000.0).min(1.0),
        };
        let mut extra_cost_ms = LATENESS_COST_MS * late_probability;
        match self.line {
            LineQuality::Noisy => extra_cost_ms *= NOISY_LINE_LATENESS_FACTOR,
            // On a line that breaks up, a shorter silence sounds like a dropped call.
            LineQuality::Lossy if wait_ms > goal_wait_ms + DEAD_AIR_MARGIN_MS => {
                extra_cost_ms += DEAD_AIR_COST_MS
            }
            _ => {}
        }
        extra_cost_ms += SQUARE_COST_MS * (wait_ms as f32 / 1e3).powi(2)
            + LONG_WAIT_COST_MS * f32::from(wait_ms > MAX_SHORT_WAIT_MS);
        wait_ms as f32 + extra_cost_ms * self.caller_factor
    }

    /// Returns the cheapest wait of at most `max_wait_ms` if the turn has ended with these `odds`.
    pub fn choose_wait(&self, odds: f32, max_wait_ms: u32) -> u32 {
        let Targets {
            min_wait_ms,
            goal_wait_ms,
            interruption_cost_ms,
        } = self.targets;
        // At high odds, a caller who goes on has finished a sentence, and minds an early start less.
        // But a gap may hide the caller's next word, so that the agent talks over it.
        let severity = match self.line {
            LineQuality::Lossy => 1.0,
            _ => EARLY_START_SEVERITY + (1.0 - EARLY_START_SEVERITY) / (1.0 + odds),
        };
        let candidates = (min_wait_ms..goal_wait_ms)
            .step_by(20)
            .chain((goal_wait_ms.max(min_wait_ms)..=max_wait_ms).step_by(100));
        let (mut best_wait_ms, mut best_cost) = (min_wait_ms, f32::INFINITY);
        for wait_ms in candidates {
            let delay_cost = odds * self.compute_delay_cost(wait_ms);
            if delay_cost >= best_cost {
                break;
            }
            let cost =
                delay_cost + interruption_cost_ms as f32 * severity * compute_survival(wait_ms);
            if cost < best_cost {
                (best_wait_ms, best_cost) = (wait_ms, cost);
            }
        }
        best_wait_ms
    }
}
