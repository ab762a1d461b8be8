//! Summarizes the calls of one or more runs.

use std::time::Duration;

use kiln_bench::spoken::{Caller, SpokenTurn, TurnKind};

const LATENCY_GOAL_MS: f64 = 700.0;

#[derive(Clone)]
pub struct Outcome {
    pub caller: Caller,
    pub turns: Vec<SpokenTurn>,
    /// The policy of each payment.
    pub paid_policies: Vec<String>,
}

impl Outcome {
    fn is_paid_correctly(&self) -> bool {
        !self.caller.refuses && self.paid_policies == [self.caller.policy_number.as_str()]
    }

    /// Returns whether a refusal or another policy was paid, or a claim was paid twice.
    pub fn is_paid_wrongly(&self) -> bool {
        !self.paid_policies.is_empty() && !self.is_paid_correctly()
    }
}

/// A missing delay, of a turn that was cut off or got no reply, counts as infinite.
fn print_delays(name: &str, delays: impl Iterator<Item = Option<Duration>>) {
    let mut delays_ms = Vec::from_iter(
        delays.map(|delay| delay.map_or(f64::INFINITY, |delay| delay.as_secs_f64() * 1e3)),
    );
    delays_ms.sort_by(f64::total_cmp);
    let count = delays_ms.len();
    let [p50, p90] = [50, 90]
        .map(|percent| (delays_ms[..(count * percent).div_ceil(100)].last()).unwrap_or(&f64::NAN));
    let timely_count = delays_ms.partition_point(|delay_ms| *delay_ms <= LATENCY_GOAL_MS);
    println!(
        "{name:<27}p50 {p50:.0} ms, p90 {p90:.0} ms, {timely_count} of {count} within {LATENCY_GOAL_MS} ms"
    );
}

/// `core_count` is the sum of the busy cores of the runs that `outcomes` come from.
pub fn print_report(outcomes: &[Outcome], core_count: f64) {
    let turns = outcomes.iter().flat_map(|outcome| &outcome.turns);
    print_delays("first sound", turns.clone().map(|turn| turn.reply_delay));
    let numbers =
        (turns.clone()).filter(|turn| matches!(turn.kind, TurnKind::Number | TurnKind::Correction));
    print_delays("  after a number", numbers.map(|turn| turn.reply_delay));
    print_delays("answer", turns.clone().map(|turn| turn.answer_delay));
    let count_turns = |predicate: fn(&&SpokenTurn) -> bool| turns.clone().filter(predicate).count();
    let count_calls = |predicate: fn(&&Outcome) -> bool| outcomes.iter().filter(predicate).count();
    let turn_count = turns.clone().count();
    for (name, count, total) in [
        ("cut off", count_turns(|turn| turn.is_cut_off), turn_count),
        ("typed", count_turns(|turn| turn.is_keypad), turn_count),
        (
            "paid on the spoken policy",
            count_calls(|outcome| outcome.is_paid_correctly()),
            count_calls(|outcome| !outcome.caller.refuses),
        ),
        (
            "paid wrongly",
            count_calls(|outcome| outcome.is_paid_wrongly()),
            outcomes.len(),
        ),
    ] {
        println!("{name:<27}{count} of {total}");
    }
    println!(
        "calls a busy core          {:.1}",
        outcomes.len() as f64 / core_count
    );
}
