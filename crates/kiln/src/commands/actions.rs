//! `kiln actions`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use kiln_admin::detail::ActionState;
use kiln_admin::{ActionList, ActionQuery, Batch, Decision, Resolution};
use kiln_protocol::CallId;

use super::ConfigArgument;
use super::calls::output::{
    format_action, format_json, format_table, format_time, format_variant, print_output,
    report_omissions,
};
use super::calls::{OperatorArgument, build_audit_name};
use crate::nodes::console::{load_settings, open_admin};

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

#[derive(clap::Args)]
struct AuditArguments {
    /// Your name, for the audit record
    #[arg(long, env = "USER", value_parser = parse_audit_name)]
    operator: String,
    /// The reason, for the audit record
    #[arg(long, default_value = "", hide_default_value = true)]
    note: String,
}

fn parse_audit_name(name: &str) -> Result<String> {
    ensure!(!name.trim().is_empty(), "expected a name");
    Ok(build_audit_name(name))
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the actions that wait for an operator, oldest first
    List {
        /// Include resolved actions
        #[arg(long)]
        all: bool,
        /// Only the actions that `execute-batch` would execute
        #[arg(long, conflicts_with = "all")]
        batch: bool,
        /// A caller's number, a label's value or a call id
        #[arg(long)]
        search: Option<String>,
        /// Only calls after this one
        #[arg(long)]
        after: Option<CallId>,
        /// The most actions to list, at most 100000
        #[arg(long, default_value_t = ActionQuery::default().limit)]
        limit: u32,
        #[command(flatten)]
        operator: OperatorArgument,
    },
    /// Execute, dismiss or confirm a parked action; repeating the command is safe
    #[command(group(clap::ArgGroup::new("decision").required(true)))]
    Resolve {
        /// The action's id, from `kiln actions list`
        id: String,
        /// Send the logged request with its original idempotency key
        #[arg(long, group = "decision")]
        execute: bool,
        /// Close the action without sending anything
        #[arg(long, group = "decision")]
        dismiss: bool,
        /// Close a sent action that the external system shows as applied
        #[arg(long, group = "decision")]
        confirm: bool,
        #[command(flatten)]
        audit: AuditArguments,
        /// The external system shows that the action was not applied; needed to dismiss a sent action, and after the key may have expired
        #[arg(long)]
        verified_unapplied: bool,
        /// You have listened to the recording (`kiln calls export`); needed if the evidence has a defect
        #[arg(long)]
        reviewed_audio: bool,
        /// You have listened to this later call of the caller; needed for each one without a new approval
        #[arg(long, value_name = "CALL_ID", value_delimiter = ',')]
        reviewed_call: Vec<kiln_protocol::CallId>,
    },
    /// Execute the actions whose only defect is that the caller hung up in the hold, over ten minutes ago
    ExecuteBatch {
        #[command(flatten)]
        audit: AuditArguments,
        /// The most actions to execute, at most 100000
        #[arg(long, default_value_t = 100_000)]
        limit: u32,
    },
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    let config = arguments.config.load_cluster()?.config;
    let admin = open_admin(&config, load_settings(&config)?)?;
    match arguments.command {
        Command::List {
            all,
            batch,
            search,
            after,
            limit,
            operator,
        } => {
            admin.reapply_decisions()?;
            let list = admin.list_parked_actions(&ActionQuery {
                includes_resolved: all,
                is_batch_only: batch,
                search,
                after,
                limit,
            })?;
            print_output(&if arguments.json {
                admin.record_evidence_reads(&operator.build_audit_name(), &list.actions)?;
                format_json(&list)?
            } else {
                format_action_list(&list)
            })?;
            return Ok(report_omissions(
                &list.unavailable_log_groups,
                &list.damaged_objects,
            ));
        }
        Command::ExecuteBatch {
            audit: AuditArguments { operator, note },
            limit,
        } => {
            let tools = kiln_admin::ClusterTools::new(&config, config.load_access()?);
            let report = admin.execute_batch(
                Batch {
                    operator,
                    note,
                    limit,
                },
                &tools,
            )?;
            print_output(&if arguments.json {
                format_json(&report)?
            } else {
                let summary = format!(
                    "{} succeeded, {} failed",
                    report.succeeded.len(),
                    report.failures.len()
                );
                let remainder = report
                    .is_truncated
                    .then(|| "More actions may be eligible: repeat the command".to_owned());
                format_table(
                    report
                        .failures
                        .iter()
                        .cloned()
                        .chain([summary])
                        .chain(remainder)
                        .map(|line| [line]),
                )
            })?;
            let status = report_omissions(&report.unavailable_log_groups, &[]);
            return Ok(match report.failures.is_empty() {
                true => status,
                false => ExitCode::FAILURE,
            });
        }
        Command::Resolve {
            id,
            execute,
            dismiss,
            audit: AuditArguments { operator, note },
            verified_unapplied,
            reviewed_audio,
            reviewed_call,
            ..
        } => {
            let resolution = Resolution {
                decision: match (execute, dismiss) {
                    (true, _) => Decision::Execute,
                    (_, true) => Decision::Dismiss,
                    _ => Decision::Confirm,
                },
                operator,
                note,
                is_verified_unapplied: verified_unapplied,
                has_reviewed_audio: reviewed_audio,
                reviewed_call_ids: reviewed_call,
            };
            let result = admin.resolve_action(
                &id,
                &resolution,
                &kiln_admin::ClusterTools::new(&config, config.load_access()?),
            );
            if let Err(error @ kiln_admin::Error::Conflict(_)) = result {
                eprintln!("error: {error}");
                return Ok(ExitCode::FAILURE);
            }
            let action = result?;
            admin.record_evidence_reads(&resolution.operator, std::slice::from_ref(&action))?;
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
    let header = [
        "ID",
        "CALL STARTED",
        "CALLER",
        "TOOL",
        "STATE",
        "REASON",
        "EVIDENCE",
        "REQUEST",
    ]
    .map(String::from);
    let rows = list.actions.iter().map(|action| {
        [
            action.id.clone(),
            format_time(action.call_started_at),
            action.caller.clone(),
            action.tool.clone(),
            format_variant(action.state),
            format_variant(action.park_reason),
            format_variant(action.evidence.as_ref().map(|evidence| evidence.verdict)),
            action.arguments.clone(),
        ]
    });
    let remainder = list
        .next_after
        .map(|id| format!("More actions may exist: add --after {id}\n"));
    format_table([header].into_iter().chain(rows)) + &remainder.unwrap_or_default()
}
