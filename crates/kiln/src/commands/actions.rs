//! `kiln actions`.

use std::process::ExitCode;

use anyhow::Result;
use kiln_admin::detail::ActionState;
use kiln_admin::{ActionList, CallQuery, Decision, Resolution};
use kiln_agent::Toolbox;

use super::ConfigArgument;
use super::calls::output::{
    format_action, format_json, format_table, format_time, format_variant, print_output,
    report_omissions,
};
use crate::ToolBackend;
use crate::nodes::console::{load_settings, open_admin};
use crate::nodes::worker::build_tool_backend;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the actions that wait for an operator
    List {
        /// Include resolved actions
        #[arg(long)]
        all: bool,
        /// The most actions to list, at most 100000
        #[arg(long, default_value_t = CallQuery::default().limit)]
        limit: u32,
    },
    /// Execute or dismiss a parked action; repeating the command is safe
    Resolve {
        /// The action's id, from `kiln actions list`
        id: String,
        /// Send the logged request with its original idempotency key
        #[arg(long, required_unless_present = "dismiss", conflicts_with = "dismiss")]
        execute: bool,
        /// Close the action without sending anything
        #[arg(long)]
        dismiss: bool,
        /// Your name, for the audit record
        #[arg(long, env = "USER")]
        operator: String,
        /// The reason, for the audit record
        #[arg(long)]
        note: Option<String>,
        /// The external system shows that the action was not applied; needed after the key may have expired
        #[arg(long)]
        verified_unapplied: bool,
    },
}

pub(crate) fn run(
    arguments: Arguments,
    build_toolbox: &dyn Fn(ToolBackend) -> Result<Toolbox>,
) -> Result<ExitCode> {
    let config = arguments.config.load_cluster()?.config;
    let admin = open_admin(&config, load_settings(&config)?)?;
    match arguments.command {
        Command::List { all, limit } => {
            let list = admin.list_parked_actions(all, limit)?;
            print_output(&if arguments.json {
                format_json(&list)?
            } else {
                format_action_list(&list)
            })?;
            return Ok(report_omissions(
                &list.unavailable_log_groups,
                &list.damaged_objects,
            ));
        }
        Command::Resolve {
            id,
            execute,
            operator,
            note,
            verified_unapplied,
            ..
        } => {
            let resolution = Resolution {
                decision: if execute {
                    Decision::Execute
                } else {
                    Decision::Dismiss
                },
                operator,
                note: note.unwrap_or_default(),
                is_verified_unapplied: verified_unapplied,
            };
            let action = admin.resolve_action(
                &id,
                &resolution,
                &build_toolbox(build_tool_backend(&config)?)?,
            )?;
            print_output(&if arguments.json {
                format_json(&action)?
            } else {
                format_action(&action)
            })?;
            if action.state == ActionState::Parked {
                eprintln!(
                    "warning: the outcome is unknown and the action stays parked; repeating the command is safe"
                );
            }
            if matches!(action.state, ActionState::Parked | ActionState::Rejected) {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn format_action_list(list: &ActionList) -> String {
    if list.actions.is_empty() {
        return "No parked actions.\n".to_owned();
    }
    let header = ["ID", "CALL STARTED", "TOOL", "STATE", "REASON", "REQUEST"].map(String::from);
    let table = format_table(
        [header]
            .into_iter()
            .chain(list.actions.iter().map(|action| {
                [
                    action.id.clone(),
                    format_time(action.call_started_at),
                    action.tool.clone(),
                    format_variant(action.state),
                    format_variant(action.park_reason),
                    action.arguments.clone(),
                ]
            })),
    );
    table
        + if list.is_truncated {
            "More actions exist: raise --limit\n"
        } else {
            ""
        }
}
