//! `kiln calls`.

pub(super) mod output;

use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::{Span, Timestamp, Zoned, civil, tz::TimeZone};
use kiln_admin::{AccessKind, Admin, CallQuery, ErasureTarget};
use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use serde_json::json;

use self::output::{format_call, format_call_list, format_json, print_output, report_omissions};
use super::ConfigArgument;
use crate::nodes::console::{load_settings, open_admin};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Search live and archived calls, newest first
    List(ListArguments),
    /// Print a call's transcript as the caller heard it, and the evidence for its actions
    Show {
        /// The call's id
        id: CallId,
        /// Print JSON, with every attempt and log record
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        operator: OperatorArgument,
    },
    /// Write a call to a file
    Export {
        /// The call's id
        id: CallId,
        /// FILE.wav for two-channel audio, FILE.json for the call, FILE.jsonl for its logged frames
        file: PathBuf,
        #[command(flatten)]
        operator: OperatorArgument,
    },
    /// Erase recordings and transcripts, keeping tombstones and payment records
    Erase {
        /// The call's id
        #[arg(required_unless_present = "caller", conflicts_with = "caller")]
        id: Option<CallId>,
        /// Erase every call from this number
        #[arg(long, value_name = "NUMBER")]
        caller: Option<String>,
        /// Confirm the erasure, which cannot be undone
        #[arg(long, required = true)]
        yes: bool,
        #[command(flatten)]
        operator: OperatorArgument,
    },
    /// Read every archived call into the search index again
    Reindex,
}

#[derive(clap::Args)]
pub(super) struct OperatorArgument {
    /// Your name, for the access log
    #[arg(long, env = "USER", default_value = "unknown")]
    operator: String,
}

impl OperatorArgument {
    pub(super) fn build_audit_name(&self) -> String {
        build_audit_name(&self.operator)
    }
}

/// Marks `name` as not authenticated. No operator's name has a parenthesis.
pub(super) fn build_audit_name(name: &str) -> String {
    format!("{name} (command)")
}

#[derive(clap::Args)]
struct ListArguments {
    /// The caller's number, in national or international format
    #[arg(long, value_name = "NUMBER")]
    caller: Option<String>,
    /// Short for --label policy=NUMBER
    #[arg(long, value_name = "NUMBER")]
    policy: Option<String>,
    /// Short for --label claim=ID
    #[arg(long, value_name = "ID")]
    claim: Option<String>,
    /// A label that the agent set
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<(String, String)>,
    /// The earliest start: an age such as 2h, a local date or time, or an RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// The exclusive latest start, in the same formats
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Continue after this call, the last of the previous page
    #[arg(long, value_name = "ID")]
    before: Option<CallId>,
    /// The page size, at most 100000
    #[arg(long, default_value_t = CallQuery::default().limit)]
    limit: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let config = arguments.config.load_cluster()?.config;
    let admin = open_admin(&config, load_settings(&config)?)?;
    match arguments.command {
        Command::List(arguments) => list_calls(&admin, arguments),
        Command::Show { id, json, operator } => {
            let call = admin.read_call(id)?;
            admin.record_access(&operator.build_audit_name(), AccessKind::Read, id)?;
            print_output(&if json {
                format_json(&call)?
            } else {
                format_call(&call)
            })?;
            Ok(report_omissions(&[], &call.damaged_objects))
        }
        Command::Export { id, file, operator } => {
            export_call(&admin, id, &file, &operator.build_audit_name())
        }
        Command::Erase {
            id,
            caller,
            operator,
            ..
        } => {
            let target = id.map_or(
                ErasureTarget::Caller(caller.unwrap_or_default()),
                ErasureTarget::CallId,
            );
            erase_calls(&admin, &target, &operator.build_audit_name())
        }
        Command::Reindex => Ok(admin.rebuild_index().map(|()| ExitCode::SUCCESS)?),
    }
}

fn list_calls(admin: &Admin, arguments: ListArguments) -> Result<ExitCode> {
    let ListArguments {
        caller,
        policy,
        claim,
        labels,
        since,
        until,
        before,
        limit,
        json,
    } = arguments;
    let shortcuts = [("claim", claim), ("policy", policy)]
        .into_iter()
        .filter_map(|(key, value)| Some((key.to_owned(), value?)));
    let labels = shortcuts.chain(labels).collect();
    let list = admin.search_calls(&CallQuery {
        id: None,
        caller,
        labels,
        since,
        until,
        before,
        limit,
    })?;
    print_output(&if json {
        format_json(&list)?
    } else {
        format_call_list(&list)
    })?;
    Ok(report_omissions(
        &list.unavailable_log_groups,
        &list.damaged_objects,
    ))
}

fn export_call(admin: &Admin, call_id: CallId, path: &Path, operator: &str) -> Result<ExitCode> {
    let call = admin.read_call(call_id)?;
    let content = match path
        .extension()
        .unwrap_or_default()
        .to_ascii_lowercase()
        .to_str()
    {
        Some("wav") => {
            let recording = admin.export_recording(call_id)?;
            if !recording.missing_agent_ms.is_empty() {
                let ranges = (recording.missing_agent_ms.iter())
                    .map(|range| format!("{}-{}", range.start, range.end));
                eprintln!(
                    "warning: the agent's audio is not stored for {} ms, so the right channel is silent there; the transcript has its words",
                    Vec::from_iter(ranges).join(", ")
                );
            }
            recording.wav
        }
        Some("json") => format_json(&call)?.into_bytes(),
        Some("jsonl") => {
            let frames =
                (admin.read_frames(call_id)?.into_iter()).map(|frame| format_frame(frame, None));
            let late_frames = (admin.read_late_frames(call_id)?.into_iter())
                .map(|(position, frame)| format_frame(frame, Some(position)));
            frames.chain(late_frames).collect::<String>().into_bytes()
        }
        _ => bail!(
            "{}: expected the extension .wav, .json or .jsonl",
            path.display()
        ),
    };
    admin.record_access(operator, AccessKind::Export, call_id)?;
    (File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path))
    .and_then(|mut file| {
        // `mode` does not apply to an existing file.
        if file.metadata()?.is_file() {
            file.set_permissions(Permissions::from_mode(0o600))?;
        }
        file.write_all(&content)
    })
    .with_context(|| format!("cannot write {}", path.display()))?;
    Ok(report_omissions(&[], &call.damaged_objects))
}

fn format_frame(frame: CallerFrame, late_position: Option<u32>) -> String {
    let CallerFrame {
        sequence,
        leg,
        flags,
        keypad,
        client_clock_us,
        played_epoch,
        played_frame_count,
        audio,
    } = frame;
    let line = json!({
        "leg": leg,
        "sequence": sequence,
        "flags": flags,
        "keypad": keypad, "late_position": late_position,
        "client_clock_us": client_clock_us,
        "played_epoch": played_epoch,
        "played_frame_count": played_frame_count,
        "audio": BASE64_STANDARD.encode(audio),
    });
    format!("{line}\n")
}

/// Exits with status 1 if calls may remain.
fn erase_calls(admin: &Admin, target: &ErasureTarget, operator: &str) -> Result<ExitCode> {
    let report = admin.erase_with_audit(target, operator)?;
    report_omissions(&report.unavailable_log_groups, &report.damaged_objects);
    for call_id in &report.unresolved_calls {
        eprintln!(
            "warning: call {call_id} has a parked action, or forbids one of an earlier call; resolve it, then repeat the command"
        );
    }
    for number in &report.similar_callers {
        eprintln!(
            "warning: calls from {number:?} remain; if that is the same caller, repeat the command with it"
        );
    }
    for call_id in &report.live_calls {
        eprintln!("warning: call {call_id} is not archived yet; repeat the command after it ends");
    }
    print_output(&format!("Calls erased: {}\n", report.erased_calls.len()))?;
    if report.is_callback_erased {
        print_output("Callbacks erased: 1\n")?;
    }
    Ok(if report.is_complete() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn parse_label(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

pub(super) fn parse_time(text: &str) -> Result<Timestamp> {
    let parse_local_time = |_| {
        text.parse::<civil::DateTime>()?
            .to_zoned(TimeZone::system())
            .map(Timestamp::from)
    };
    let parse_age = |_| {
        Zoned::now()
            .checked_sub(text.parse::<Span>()?.abs())
            .map(Timestamp::from)
    };
    text.parse()
        .or_else(parse_local_time)
        .or_else(parse_age)
        .context("expected an age such as 2h, a date such as 2027-01-08, or an RFC 3339 time")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_ages_dates_or_timestamps() {
        assert_eq!(
            parse_time("1970-01-01T02:00:00+01:00").unwrap().as_second(),
            3600
        );
        assert!(parse_time("2027-01-08").unwrap() < parse_time("2027-01-08 09:30").unwrap());
        assert!(parse_time("3d").unwrap() < parse_time("2h").unwrap());
        assert!(parse_time("2h ago").unwrap() < Timestamp::now());
        assert!(parse_time("yesterday").is_err());
    }
}
