//! `kiln archive`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use kiln_archive::Archive;
use kiln_log::LogReader;
use kiln_protocol::ZONE_COUNT;

use super::ConfigArgument;
use super::calls::output::{format_json, format_table, print_output, report_omissions};
use super::calls::parse_time;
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
    /// Read every object, and name the damaged and missing ones; the exit status is then 1
    Verify {
        /// Skip older calls: an age such as 2h, a local date or time, or an RFC 3339 time
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        since: Option<Timestamp>,
        /// The cluster is stopped or this is a copy of its archive, so expect no log replica
        #[arg(long)]
        offline: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Let another host of the zone replace a pool's log replica whose disk is lost
    ReplaceReplica {
        /// The group's number
        group: u16,
        /// The replica's zone
        #[arg(long, value_parser = clap::value_parser!(u8).range(..i64::from(ZONE_COUNT)))]
        zone: u8,
        /// Confirm that the disks of the group's other two replicas are intact
        #[arg(long, required = true)]
        yes: bool,
    },
    /// Give up the calls of a log group that was removed without a drain, or has lost its hosts
    ForgetGroup {
        /// The group's number
        group: u16,
        /// Confirm that its disks are lost
        #[arg(long, required = true)]
        yes: bool,
    },
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let config = arguments.config.load_cluster()?.config;
    match arguments.command {
        Command::Verify {
            since,
            offline,
            json,
        } => {
            let report =
                open_admin(&config, load_settings(&config)?)?.verify_archive(since, !offline)?;
            let problems = report.problems.iter();
            print_output(&if json {
                format_json(&report)?
            } else {
                format_table(problems.map(|(path, problem)| [path.clone(), problem.clone()]))
                    + &format_table(report.lost_calls.iter().map(|id| {
                        [format!(
                            "Call {id} ended during the restored backup, which lacks it."
                        )]
                    }))
                    + &format!(
                        "Objects read: {}. Problems: {}.\n",
                        report.object_count,
                        report.problems.len()
                    )
            })?;
            let status = report_omissions(&report.unavailable_log_groups, &[]);
            Ok(if report.problems.is_empty() {
                status
            } else {
                ExitCode::FAILURE
            })
        }
        Command::ReplaceReplica { group, zone, .. } => {
            let archive = Archive::open(&config.load_archive_settings()?)?;
            ensure!(
                kiln_log::vacate_slot(&archive, group, zone)?,
                "no pool has a log group {group}"
            );
            Ok(ExitCode::SUCCESS)
        }
        Command::ForgetGroup { group, .. } => {
            let archive = Archive::open(&config.load_archive_settings()?)?;
            let reader = LogReader::new(&config.load_access()?, archive);
            let is_pooled = group >= kiln_log::FIRST_POOL_GROUP
                && reader
                    .list_live_calls()?
                    .unavailable_groups
                    .contains(&group);
            ensure!(
                is_pooled || reader.list_unconfigured_groups()?.contains(&group),
                "log group {group} is in the cluster file, has a quorum or holds no calls"
            );
            let guard =
                kiln_admin::RestoreGuard::new(reader.archive().clone(), &config.get_data_path(""));
            guard.record_unchecked_loss(kiln_net::read_unix_ms())?;
            kiln_log::forget_group(reader.archive(), group)?;
            for slot in 0..ZONE_COUNT as u8 {
                reader.archive().deactivate_slot(group, slot)?;
                guard.record_slot_removal(group, slot)?;
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}
