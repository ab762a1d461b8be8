//! What happens to each person, over all of that person's attempts.

use std::time::Duration;

use crate::metrics::get_window_index;
use crate::overflow::PeopleMetrics;

/// One step of a person's history.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Outcome {
    Admitted,
    /// The attempt was rejected, or got the overflow policy.
    Refused,
    /// The person holds the promise of a callback.
    Promised,
    /// The wait in the queue ended before the run did, without admission or a promise.
    Abandoned,
    Shed,
    Dropped,
}

/// A person's outcomes in order, without consecutive repetitions.
#[derive(Debug, Default)]
pub(crate) struct OutcomeHistory(Vec<Outcome>);

impl OutcomeHistory {
    /// Appends `outcome`, and moves the person to the new history in `metrics`.
    pub fn record_outcome(
        &mut self,
        outcome: Outcome,
        time: Duration,
        metrics: &mut PeopleMetrics,
    ) {
        let window = metrics.outcome_series.entry(get_window_index(time));
        *window
            .or_default()
            .entry(format_history(&[outcome]))
            .or_default() += 1;
        if let Some(count) = metrics.histories.get_mut(&format_history(&self.0)) {
            *count -= 1;
        }
        self.0.push(outcome);
        self.0.dedup();
        *metrics
            .histories
            .entry(format_history(&self.0))
            .or_default() += 1;
    }
}

fn format_history(outcomes: &[Outcome]) -> String {
    let names = outcomes.iter().map(|outcome| format!("{outcome:?}"));
    Vec::from_iter(names).join(" > ").to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::*;

    #[test]
    fn each_person_counts_once_under_her_whole_history() {
        let mut metrics = PeopleMetrics::default();
        let people: [&[Outcome]; 3] = [
            &[Admitted],
            &[Admitted, Shed, Promised],
            &[Refused, Refused, Admitted],
        ];
        for outcomes in people {
            let mut history = OutcomeHistory::default();
            for (outcome, time_s) in outcomes.iter().zip([0, 5, 10]) {
                history.record_outcome(*outcome, Duration::from_secs(time_s), &mut metrics);
            }
        }
        metrics.histories.retain(|_, count| *count > 0);
        assert_eq!(
            serde_json::json!([metrics.histories, metrics.outcome_series]),
            serde_json::json!([
                {"admitted": 1, "admitted > shed > promised": 1, "refused > admitted": 1},
                {"0": {"admitted": 2, "shed": 1, "refused": 2}, "1": {"promised": 1, "admitted": 1}},
            ])
        );
    }
}
