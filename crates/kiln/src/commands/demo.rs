//! `kiln demo`: Kiara's call on a temporary local cluster.

mod spoken;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use kiln_bench::script::{STOCK_SCRIPT_NAME, Script};
use kiln_bench::target::{TransportKind, check_call};
use kiln_claims::api::LedgerEntry;
use kiln_cluster::{LocalCluster, LocalOptions, ModelKind};

use super::call::{CallOptions, place_call};

/// Each promise, and the violation keys that would break it.
const PROMISES: [(&str, &[&str]); 6] = [
    (
        "Every acknowledged frame is in the log, in order",
        &["frames_lost"],
    ),
    (
        "Every word is in a committed transcript, once",
        &["words_lost"],
    ),
    (
        "No cancelled audio is played, and none out of order",
        &["stale_audio", "audio_disorder"],
    ),
    (
        "Every reply answers a committed turn and agrees with the ledger",
        &["wrong_replies"],
    ),
    ("The agent never talks over the caller", &["talk_overs"]),
    (
        "Every action is committed first and takes effect exactly once",
        &[
            "actions_uncommitted",
            "actions_duplicated",
            "actions_missing",
        ],
    ),
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A script file to play instead of the built-in one
    #[arg(long, value_name = "FILE")]
    script: Option<PathBuf>,
    /// The models [default: simulated]
    #[arg(long, value_enum)]
    models: Option<ModelKind>,
    /// With speech models: change a setting of the cluster, such as those of a speech server
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE")]
    overrides: Vec<kiln_cluster::Override>,
    #[command(flatten)]
    options: CallOptions,
}

pub(crate) fn run(arguments: Arguments) -> Result<ExitCode> {
    if arguments.models == Some(ModelKind::Speech) {
        ensure!(
            arguments.script.is_none(),
            "--script needs simulated models"
        );
        return spoken::run(&arguments.options, arguments.overrides);
    }
    ensure!(
        arguments.overrides.is_empty(),
        "--set needs --models speech"
    );
    let script = Script::load(
        arguments
            .script
            .as_deref()
            .unwrap_or(STOCK_SCRIPT_NAME.as_ref()),
    )?;
    let has_gateways = arguments.options.transport != TransportKind::Ingest;
    let calls = 10;
    let local_cluster = LocalCluster::start(&LocalOptions {
        calls,
        worker_counts: kiln_models::Profile::reference()
            .size_fleet(calls)
            .to_array(),
        has_gateways,
        ..LocalOptions::default()
    })?;
    let cluster = &local_cluster.cluster;
    println!(
        "Started {} processes in three zones. The models are simulated.\n",
        cluster.nodes.len()
    );

    let call = place_call(cluster, &script, &arguments.options, true)?;
    let is_dropped = call.end_reason.is_platform_failure();
    let (check, ledger) = check_call(cluster, call)?;

    let payment_count = print_payments(&ledger);

    let checked = check.checked;
    println!(
        "\nPromises, checked on {} caller frames, {} agent frames and {} epoch changes",
        checked.caller_frames, checked.agent_frames, checked.cancellations
    );
    for (promise, keys) in PROMISES {
        let violations: Vec<_> = check
            .violations
            .examples
            .iter()
            .filter(|violation| keys.contains(&violation.key.to_string().as_str()))
            .collect();
        println!(
            "  {:<7}{promise}",
            if violations.is_empty() {
                "kept"
            } else {
                "BROKEN"
            }
        );
        violations
            .iter()
            .for_each(|violation| println!("           {}", violation.explanation));
    }
    let has_expected_payout = arguments.script.is_some() || payment_count == 1;
    let is_success = check.violations.count_all() == 0 && !is_dropped && has_expected_payout;
    Ok(if is_success {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// Prints the payments in `ledger` and returns their number.
fn print_payments(ledger: &[LedgerEntry]) -> usize {
    let payments: Vec<_> = ledger
        .iter()
        .filter_map(LedgerEntry::parse_payment)
        .collect();
    println!(
        "\nLedger: {} payout{}",
        payments.len(),
        if payments.len() == 1 { "" } else { "s" }
    );
    for payment in &payments {
        println!(
            "  {} pounds for offer {}, reference {}",
            payment.amount, payment.offer_id, payment.reference
        );
    }
    payments.len()
}
