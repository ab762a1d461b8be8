//! The summary's tables of where the time goes.

use std::fmt::{self, Formatter};

use serde_json::Value;

use super::phases::TURN_GROUPS;

/// The heading, the key and the factor of each column.
const PHASE_COLUMNS: [(&str, &str, f64); 7] = [
    ("final", "final_transcript", 1.0),
    ("words", "first_words", 1.0),
    ("audio", "first_audio", 1.0),
    ("wait end", "wait_end", 1.0),
    ("sent", "sent", 1.0),
    ("heard", "heard", 1.0),
    ("% by wait", "set_by_wait_share", 100.0),
];
const USAGE_COLUMNS: [(&str, &str, f64); 8] = [
    ("computing", "computing", 100.0),
    ("kernel", "kernel", 100.0),
    ("no core", "waiting_for_core", 100.0),
    ("disk MB/s", "written_mb_per_s", 1.0),
    ("disk busy", "machine_disk_busy", 100.0),
    ("host busy", "machine_busy", 100.0),
    ("stolen", "machine_stolen", 100.0),
    ("packets/ms", "machine_packets_per_s", 0.001),
];

pub(super) fn write_tables(formatter: &mut Formatter<'_>, json: &Value) -> fmt::Result {
    let phases = &json["turn_phases_ms"];
    if !phases["typical"]["heard"].is_null() {
        let headings = PHASE_COLUMNS.map(|(heading, ..)| heading.to_owned());
        write_row(formatter, "Ms after the last word", &headings)?;
        for (group, ..) in TURN_GROUPS {
            let cells =
                PHASE_COLUMNS.map(|(_, key, factor)| format_cell(&phases[group][key], factor, 0));
            write_row(formatter, group, &cells)?;
        }
        writeln!(formatter)?;
    }
    for (period, roles) in json["host_usage"].as_object().into_iter().flatten() {
        let headings = USAGE_COLUMNS.map(|(heading, ..)| heading.to_owned());
        write_row(formatter, &format!("Median host's %, {period}"), &headings)?;
        for (role, usage) in roles.as_object().into_iter().flatten() {
            let cells =
                USAGE_COLUMNS.map(|(_, key, factor)| format_cell(&usage[key]["p50"], factor, 1));
            write_row(formatter, &format!("{role} ({})", usage["hosts"]), &cells)?;
        }
        writeln!(formatter)?;
    }
    let recoveries = json["recovery"].as_array().map_or(&[][..], Vec::as_slice);
    for phases in recoveries.chunk_by(|left, right| left["fault_start_s"] == right["fault_start_s"])
    {
        let title = format!(
            "Seconds to recover from the fault at {} s",
            phases[0]["fault_start_s"]
        );
        writeln!(
            formatter,
            "{title:<46}{:>7}{:>7}{:>7}  the last",
            "half", "90%", "all"
        )?;
        phases
            .iter()
            .try_for_each(|phase| write_recovery(formatter, phase))?;
        writeln!(formatter)?;
    }
    Ok(())
}

fn write_recovery(formatter: &mut Formatter<'_>, phase: &Value) -> fmt::Result {
    let name = phase["phase"]
        .as_str()
        .unwrap_or_default()
        .replace('_', " ");
    write!(formatter, "{:<46}", format!("{name} ({})", phase["nodes"]))?;
    for quantile in ["p50", "p90", "max"] {
        let duration_s = phase["duration_s"][quantile].as_f64();
        write!(formatter, "{:>7.1}", duration_s.unwrap_or(f64::INFINITY))?;
    }
    let machine = &phase["last_node_machine"];
    writeln!(
        formatter,
        "  {}: took {} calls (median {}), host {}% busy, {}% stolen",
        phase["last_node"].as_str().unwrap_or_default(),
        phase["last_node_moved_calls"],
        format_cell(&phase["moved_calls"]["p50"], 1.0, 0),
        format_cell(&machine["machine_busy"], 100.0, 0),
        format_cell(&machine["machine_stolen"], 100.0, 0),
    )
}

fn write_row(formatter: &mut Formatter<'_>, label: &str, cells: &[String]) -> fmt::Result {
    write!(formatter, "{:<24}", label.replace('_', " "))?;
    cells
        .iter()
        .try_for_each(|cell| write!(formatter, "{cell:>11}"))?;
    writeln!(formatter)
}

fn format_cell(value: &Value, factor: f64, precision: usize) -> String {
    (value.as_f64()).map_or_else(String::new, |number| {
        format!("{:.precision$}", number * factor)
    })
}
