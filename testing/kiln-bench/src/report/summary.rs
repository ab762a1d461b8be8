//! The readable summary. It is formatted from the JSON report, so that the two cannot disagree.

use std::fmt::{self, Display, Formatter};

use serde_json::Value;

use super::measurements::Verdict;
use super::merged::Report;
use super::tables::write_tables;

const LATENCY_ROWS: [(&str, &str); 17] = [
    ("Voice-to-voice", "voice_to_voice_ms"),
    ("  of free speech", "voice_to_voice_free_speech_ms"),
    ("  in fault windows", "voice_to_voice_fault_ms"),
    ("  in a shortage", "voice_to_voice_shortage_ms"),
    ("Answer on tool turns", "answer_ms"),
    ("Barge-in to silence", "barge_in_silence_ms"),
    ("Stop to silence", "stop_to_silence_ms"),
    ("Dead air", "dead_air_ms"),
    ("  at a failover", "failover_dead_air_ms"),
    ("    after the fault", "dead_air_after_fault_ms"),
    ("Frame acknowledgement", "frame_ack_ms"),
    ("  in fault windows", "frame_ack_fault_ms"),
    ("Failover", "failover_ms"),
    ("Carrier leg outage", "leg_outage_ms"),
    ("  of a silent gateway", "silent_leg_outage_ms"),
    ("Refusal", "refusal_ms"),
    ("Generator lateness", "generator_lateness_ms"),
];
const EXAMPLES_PER_KEY: usize = 2;

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let json = self.to_json();
        let description = &self.description;
        let seeds: Vec<_> = self.runs.iter().map(|run| run.seed.to_string()).collect();
        let transport = json["run"]["transport"].as_str().unwrap_or_default();
        writeln!(
            formatter,
            "{} at {} calls over {transport}, profile {}, seed {}\n",
            description.workload,
            description.calls,
            description.profile,
            seeds.join(", ")
        )?;
        write_latencies(formatter, &json)?;
        write_tables(formatter, &json)?;
        write_figures(formatter, &json)?;
        self.write_findings(formatter)
    }
}

fn write_latencies(formatter: &mut Formatter<'_>, json: &Value) -> fmt::Result {
    writeln!(
        formatter,
        "{:<22}{:>9}{:>9}{:>9}{:>9}{:>12}",
        "Milliseconds", "p50", "p90", "p99", "p99.9", "count"
    )?;
    for (label, key) in LATENCY_ROWS
        .into_iter()
        .filter(|(_, key)| json[key]["count"] != 0)
    {
        write!(formatter, "{label:<22}")?;
        for quantile in ["p50", "p90", "p99", "p999"] {
            let value = json[key][quantile].as_f64().unwrap_or(f64::INFINITY);
            write!(formatter, "{value:>9.*}", usize::from(value < 100.0))?;
        }
        writeln!(formatter, "{:>12}", format_number(&json[key]["count"]))?;
    }
    writeln!(formatter)
}

fn write_figures(formatter: &mut Formatter<'_>, json: &Value) -> fmt::Result {
    let mut write_row = |label: &str, object: &Value, keys: &[&str]| {
        // Without `keys`, every field is written.
        let all_keys: Vec<_> = object
            .as_object()
            .into_iter()
            .flatten()
            .map(|(key, _)| key.as_str())
            .collect();
        let fields: Vec<_> = if keys.is_empty() { &all_keys } else { keys }
            .iter()
            .map(|key| format_field(key, &object[key]))
            .collect();
        if fields.is_empty() {
            Ok(())
        } else {
            writeln!(formatter, "{label:<14}{}", fields.join(", "))
        }
    };
    let turn_keys = [
        "count",
        "cut_off_rate",
        "early_start_rate",
        "overlap_rate",
        "repeat_rate",
        "stutter_rate",
        "filler_rate",
        "unanswered_rate",
    ];
    let runs = json["runs"].as_array().map_or(&[][..], Vec::as_slice);
    for run in runs.iter().filter(|_| runs.len() > 1) {
        write_row(
            &format!("Seed {} ", run["seed"]),
            &run["voice_to_voice_ms"],
            &["p50", "p90", "worst_window_p90"],
        )?;
        write_row("", &run["turns"], &turn_keys)?;
    }
    write_row(
        "Latency",
        &json["voice_to_voice_ms"],
        &["mean", "p90", "worst_window_p90"],
    )?;
    write_row("Turns", &json["turns"], &turn_keys)?;
    write_row(
        "Calls",
        &json["calls"],
        &[
            "offered",
            "admitted",
            "refused",
            "dropped",
            "shed",
            "resumes",
            "mean_concurrent",
        ],
    )?;
    if json["stutter_floor"]["senders"] != 0 {
        write_row("Stutter floor ", &json["stutter_floor"], &[])?;
    }
    if json["calls"]["refused"] != 0 {
        write_row("People", &json["people"], &[])?;
        write_row("  by history", &json["people_by_history"], &[])?;
    }
    write_row("Moved calls", &json["moved_calls"], &[])?;
    write_row("Payouts", &json["payouts"], &[])?;
    write_row(
        "Speculation",
        &json["speculation"],
        &["attempts", "miss_rate", "aborts_per_s", "dead_work_share"],
    )?;
    for (label, key) in [("Requests/turn", "requests"), ("Slot ms/turn", "slot_ms")] {
        let stages = json["stage_usage_per_turn"]
            .as_object()
            .into_iter()
            .flatten();
        let values = stages.map(|(stage, usage)| (stage, usage[key].clone()));
        write_row(label, &values.collect(), &[])?;
    }
    write_row("Slots busy", &json["stage_utilization"], &[])?;
    write_row("Processes", &json["processes"], &[])?;
    write_row(
        "CPU cores",
        &json["cpu_cores"],
        &["controller", "gateway", "log", "worker", "generator"],
    )?;
    write_row("Log B/call-s", &json["log_bytes_per_call_second"], &[])?;
    write_row("Peak MiB", &json["peak_memory_mib"], &[])?;
    if json["faults"]["scheduled"] != 0 {
        write_row(
            "Faults",
            &json["faults"],
            &["scheduled", "applied", "declared"],
        )?;
    }
    let all = &json["all_generators"];
    if let Some(excluded) = all["excluded"].as_array() {
        let label = format!(
            "With the {} invalid generators, which the other figures leave out: ",
            excluded.len()
        );
        write_row(&label, &all["voice_to_voice_ms"], &["p50", "p90", "p99"])?;
        write_row("", &all["turns"], &turn_keys)?;
        write_row("", &all["calls"], &["admitted", "refused", "dropped"])?;
        write_row("", &all["violations"], &[])?;
    }
    let mut excused = json["excused"].as_object().cloned().unwrap_or_default();
    excused.retain(|_, count| *count != 0);
    write_row("Excused", &excused.into(), &[])?;
    write_row(
        "Checked",
        &json["checked"],
        &["caller_frames", "agent_frames", "cancellations", "payouts"],
    )
}

impl Report {
    fn write_findings(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter)?;
        for (key, count) in self
            .totals
            .violations
            .iter()
            .filter(|(_, count)| **count > 0)
        {
            writeln!(formatter, "Violation {key}: {count}")?;
            let examples = self
                .violation_examples
                .iter()
                .filter(|violation| violation.key.to_string() == *key);
            for violation in examples.take(EXAMPLES_PER_KEY) {
                writeln!(
                    formatter,
                    "  call {}: {}",
                    violation.call, violation.explanation
                )?;
            }
        }
        for expected_key in ["dropped", "unanswered"] {
            if let Some((key, call_id)) = self
                .totals
                .examples
                .iter()
                .find(|(key, _)| *key == expected_key)
            {
                writeln!(formatter, "Example of {key}: call {call_id}")?;
            }
        }
        for example in self.unpaid_examples.iter().take(EXAMPLES_PER_KEY) {
            writeln!(formatter, "Example of unpaid: {example}")?;
        }
        for failure in self.list_progress_failures() {
            writeln!(formatter, "Insufficient progress: {failure}")?;
        }
        for problem in &self.problems {
            writeln!(formatter, "Invalid: {problem}")?;
        }
        let violations: Vec<_> = (self.totals.violations.iter())
            .filter(|(_, count)| **count > 0)
            .map(|(key, count)| format!("{key} {count}"))
            .collect();
        match self.get_verdict() {
            Verdict::Passed => write!(formatter, "Result: a valid run with no violations"),
            Verdict::Violated if violations.is_empty() => {
                let failures = self.list_progress_failures().join("; ");
                write!(formatter, "Result: INSUFFICIENT PROGRESS: {failures}")
            }
            Verdict::Violated => write!(
                formatter,
                "Result: VIOLATIONS: {} (--dump DIRECTORY saves the histories of the example calls)",
                violations.join(", ")
            ),
            Verdict::Invalid => write!(formatter, "Result: INVALID RUN"),
        }
    }
}

fn format_field(key: &str, value: &Value) -> String {
    let text = match (
        key.strip_suffix("_rate").or(key.strip_suffix("_share")),
        value.as_f64(),
    ) {
        (Some(name), Some(share)) => format!("{name} {:.2}%", share * 100.0),
        _ => format!("{key} {}", format_number(value)),
    };
    text.replace('_', " ")
}

fn format_number(value: &Value) -> String {
    match (value.as_u64(), value.as_f64()) {
        (Some(count), _) => count.to_string(),
        (None, Some(number)) => format!("{number:.*}", if number < 100.0 { 2 } else { 0 }),
        (None, None) => "n/a".to_owned(),
    }
}
