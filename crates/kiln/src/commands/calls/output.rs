//! Text output of `kiln calls` and `kiln actions`.

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use anyhow::Result;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use kiln_admin::detail::{ActionDetail, CallDetail};
use kiln_admin::{CallList, CallListing};
use serde::Serialize;

/// Writes to standard output. A closed pipe, as with `| head`, is not an error.
pub(crate) fn print_output(text: &str) -> Result<()> {
    match std::io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Warns of what a result may lack, and returns the exit status: 1 if it may lack anything.
pub(crate) fn report_omissions(unavailable_groups: &[u16], damaged_objects: &[String]) -> ExitCode {
    if !unavailable_groups.is_empty() {
        eprintln!(
            "warning: log groups {unavailable_groups:?} have no reachable quorum or are not in the cluster file, so live calls may be missing"
        );
    }
    for description in damaged_objects {
        eprintln!("warning: {description}");
    }
    ExitCode::from(u8::from(
        !unavailable_groups.is_empty() || !damaged_objects.is_empty(),
    ))
}

pub(crate) fn format_json(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// Aligns `rows` in columns. Control characters are escaped, so text cannot drive the terminal.
pub(crate) fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let escape = |character: char| {
        if character.is_control() {
            character.escape_default().to_string()
        } else {
            character.to_string()
        }
    };
    let rows: Vec<[String; N]> = rows
        .into_iter()
        .map(|row| row.map(|cell| cell.chars().map(escape).collect()))
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}

/// The JSON name of a unit variant, with spaces between its words.
pub(crate) fn format_variant(variant: impl Serialize) -> String {
    serde_json::to_value(variant)
        .unwrap_or_default()
        .as_str()
        .unwrap_or_default()
        .replace('_', " ")
}

pub(crate) fn format_time(time: Timestamp) -> String {
    time.to_zoned(TimeZone::system())
        .strftime("%F %T %Z")
        .to_string()
}

fn format_offset(milliseconds: u64) -> String {
    format!(
        "{}:{:02}.{}",
        milliseconds / 60_000,
        milliseconds / 1000 % 60,
        milliseconds / 100 % 10
    )
}

fn format_labels(call: &CallListing) -> String {
    call.labels
        .iter()
        .map(|(key, value)| format!("{key}={value}"))
        .collect::<Vec<_>>()
        .join(" ")
}

fn format_heard_text(played: &str, unplayed: &str) -> String {
    if unplayed.is_empty() {
        played.to_owned()
    } else {
        format!("{played} [not heard: {unplayed}]")
    }
}

fn format_listings(calls: &[CallListing]) -> String {
    let header = ["ID", "STARTED", "LENGTH", "STATE", "CALLER", "LABELS"].map(String::from);
    format_table([header].into_iter().chain(calls.iter().map(|call| {
        [
            call.id.to_string(),
            format_time(call.started_at),
            format_offset(call.duration_ms),
            format_variant(call.state),
            call.caller.clone(),
            format_labels(call),
        ]
    })))
}

pub(super) fn format_call_list(list: &CallList) -> String {
    match list.next_before {
        _ if list.calls.is_empty() => "No calls match.\n".to_owned(),
        Some(id) => format!(
            "{}More calls match: add --before {id}\n",
            format_listings(&list.calls)
        ),
        None => format_listings(&list.calls),
    }
}

pub(super) fn format_call(call: &CallDetail) -> String {
    let speech = call.transcript.iter().map(|utterance| {
        let text = match utterance.kind {
            kind @ ("noise" | "keypad") => format!("[{kind}] {}", utterance.text),
            _ => format_heard_text(&utterance.text, &utterance.unplayed_text),
        };
        (utterance.start_ms, format_variant(utterance.speaker), text)
    });
    let events = call.events.iter().map(|event| {
        (
            event.at_ms,
            String::new(),
            format!("[{}]", event.description),
        )
    });
    let mut lines: Vec<_> = speech.chain(events).collect();
    lines.sort_by_key(|(at_ms, ..)| *at_ms);
    let mut sections = vec![
        format_listings(std::slice::from_ref(&call.listing)),
        format_table(
            lines
                .into_iter()
                .map(|(at_ms, speaker, text)| [format_offset(at_ms), speaker, text]),
        ),
    ];
    sections.extend(call.actions.iter().map(format_action));
    sections.join("\n")
}

pub(crate) fn format_action(action: &ActionDetail) -> String {
    let mut rows = vec![
        ("request", action.arguments.clone()),
        ("key", action.idempotency_key.clone()),
    ];
    if let Some(evidence) = &action.evidence {
        rows.extend(evidence.offers.iter().map(|offer| {
            (
                if offer.has_gap {
                    "played, line had a gap"
                } else {
                    "caller heard"
                },
                format_heard_text(&offer.played_text, &offer.unplayed_text),
            )
        }));
        rows.push(("answer", evidence.approval.clone()));
        rows.extend(
            evidence
                .speech_in_hold
                .iter()
                .map(|text| ("said later", text.clone())),
        );
        let release = action
            .released_ms
            .map(|at_ms| format!("released at {}", format_offset(at_ms)));
        rows.extend(release.map(|text| ("hold", text)));
        rows.push((
            "evidence",
            format!(
                "{} {}",
                format_variant(evidence.verdict),
                format_variant(evidence.defect)
            ),
        ));
        let lines = evidence
            .transcript
            .iter()
            .filter(|_| action.park_reason.is_some());
        rows.extend(lines.map(|line| {
            let text = format_heard_text(&line.text, &line.unplayed_text);
            (
                "",
                format!("{} {}: {text}", format_offset(line.start_ms), line.kind),
            )
        }));
    }
    rows.extend(
        action
            .park_reason
            .map(|reason| ("parked", format_variant(reason))),
    );
    rows.extend(
        action
            .obstacle
            .clone()
            .map(|cause| ("cannot be executed", cause)),
    );
    rows.extend(action.related_events.iter().map(|related| {
        let terms = if related.has_other_terms {
            " with other terms"
        } else {
            ""
        };
        (
            "same business key",
            format!("{}{terms} in call {}", related.event, related.call_id),
        )
    }));
    rows.extend(action.audit.iter().map(|entry| {
        (
            "audit",
            format!(
                "{} {} ({}) {}",
                format_time(entry.at),
                format_variant(entry.event),
                entry.operator,
                entry.note
            ),
        )
    }));
    rows.extend(action.result.clone().map(|result| ("result", result)));
    let title = format!(
        "{} {}: {}",
        action.tool,
        action.id,
        format_variant(action.state)
    );
    format_table([[title]])
        + &format_table(
            rows.into_iter()
                .map(|(name, value)| [format!("  {name}"), value]),
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_columns_and_escapes_control_characters() {
        let rows = [["é", "it's"], ["\u{1b}[2J", "a\nb"]].map(|row| row.map(String::from));
        assert_eq!(format_table(rows), "é          it's\n\\u{1b}[2J  a\\nb\n");
    }
}
