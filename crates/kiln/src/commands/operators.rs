//! `kiln operators`.

use std::process::ExitCode;

use anyhow::Result;
use jiff::Timestamp;
use kiln_admin::Role;
use kiln_protocol::CallId;

use super::ConfigArgument;
use super::calls::output::{
    format_json, format_table, format_time, format_variant, print_output, report_omissions,
};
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
    /// Add an operator, or replace one's role and token, and print the token
    Add {
        /// A user name or an email address
        name: String,
        /// viewer, listener, approver or administrator
        #[arg(long)]
        role: Role,
    },
    /// Remove an operator
    Revoke {
        /// The operator's name
        name: String,
    },
    /// List the operators
    List,
    /// Print who read, listened to, exported or erased calls
    Audit {
        /// Only this call
        #[arg(long, value_name = "ID")]
        call: Option<CallId>,
        /// An age such as 30d, a local date or time, or an RFC 3339 time [default without --call: 7d]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        since: Option<Timestamp>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let config = arguments.config.load_cluster()?.config;
    let admin = open_admin(&config, load_settings(&config)?)?;
    match arguments.command {
        Command::Add { name, role } => print_output(&(admin.add_operator(&name, role)? + "\n"))?,
        Command::Revoke { name } => admin.revoke_operator(&name)?,
        Command::List => {
            let rows = (admin.list_operators()?.into_iter()).map(|operator| {
                [
                    operator.name,
                    format_variant(operator.role),
                    format_time(operator.created_at),
                ]
            });
            print_output(&format_table(
                [["NAME", "ROLE", "ADDED"].map(String::from)]
                    .into_iter()
                    .chain(rows),
            ))?;
        }
        Command::Audit { call, since, json } => {
            let list = admin.list_accesses(call, since)?;
            let rows = list.accesses.iter().map(|access| {
                [
                    format_time(access.at),
                    access.operator.clone(),
                    format_variant(access.kind),
                    access.call_id.to_string(),
                ]
            });
            print_output(&match json {
                true => format_json(&list)?,
                false => format_table(
                    [["TIME", "OPERATOR", "ACCESS", "CALL"].map(String::from)]
                        .into_iter()
                        .chain(rows),
                ),
            })?;
            return Ok(report_omissions(&[], &list.damaged_objects));
        }
    }
    Ok(ExitCode::SUCCESS)
}
