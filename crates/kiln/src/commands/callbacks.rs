//! `kiln callbacks`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use kiln_archive::{Archive, AttemptState, CallbackCarrier};
use serde::Serialize;

use super::ConfigArgument;
use super::calls::output::{
    format_json, format_table, format_time, format_variant, print_output, report_omissions,
};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the callbacks in the order of their requests, with those given up in the last week
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete a callback, for example once a person has called the number
    Cancel {
        /// The caller's number, as listed
        number: String,
    },
}

#[derive(Serialize)]
struct Listing {
    caller: String,
    dialled: Option<String>,
    carrier: CallbackCarrier,
    requested_at: Timestamp,
    state: State,
    attempt_count: usize,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Waiting,
    Calling,
    Retrying,
    GivenUp,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let archive = Archive::open(
        &arguments
            .config
            .load_cluster()?
            .config
            .load_archive_settings()?,
    )?;
    match arguments.command {
        Command::List { json } => list_callbacks(&archive, json),
        Command::Cancel { number } => {
            ensure!(
                archive.cancel_callback(&number, u64::MAX)?,
                "{number:?} has no callback; `kiln callbacks list` shows the numbers"
            );
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn list_callbacks(archive: &Archive, is_json: bool) -> Result<ExitCode> {
    let (queue, (callbacks, errors)) = (archive.read_callback_queue(0)?, archive.list_callbacks()?);
    let mut listings = Vec::new();
    for callback in callbacks {
        let attempts = queue.iter_attempts(callback.compute_id());
        listings.push(Listing {
            state: match attempts.clone().next_back() {
                _ if callback.is_abandoned => State::GivenUp,
                None => State::Waiting,
                Some((_, AttemptState::Claimed)) => State::Calling,
                Some(_) => State::Retrying,
            },
            attempt_count: attempts.count().max(callback.attempt_count as usize),
            requested_at: Timestamp::from_millisecond(callback.requested_unix_ms as i64)?,
            caller: callback.caller_number,
            dialled: callback.dialled_number,
            carrier: callback.carrier,
        });
    }
    let rows = listings.iter().map(|listing| {
        [
            format_time(listing.requested_at),
            listing.caller.clone(),
            format_variant(listing.carrier),
            format_variant(listing.state),
            listing.attempt_count.to_string(),
        ]
    });
    let header = ["REQUESTED", "CALLER", "CARRIER", "STATE", "ATTEMPTS"].map(String::from);
    print_output(&match is_json {
        true => format_json(&listings)?,
        false => format_table([header].into_iter().chain(rows)),
    })?;
    let damaged_objects = Vec::from_iter(errors.iter().map(ToString::to_string));
    Ok(report_omissions(&[], &damaged_objects))
}
