//! Kiara's call in real speech.

use std::process::ExitCode;

use anyhow::Result;
use kiln_bench::script::LiveTranscript;
use kiln_bench::spoken::{Caller, Speech, TurnKind, play_cluster_call};
use kiln_bench::target::{TransportKind, open_log_reader};
use kiln_cluster::{LocalCluster, LocalOptions, ModelKind};
use kiln_speech::{ModelStore, Synthesizer, Voice};

use crate::commands::bench::check_writable;
use crate::commands::call::CallOptions;

const TURNS: [(TurnKind, &str); 8] = [
    (
        TurnKind::Number,
        "It's four eight two, one nine three zero, seven seven five.",
    ),
    (
        TurnKind::Correction,
        "Sorry, my policy number is four eight two one nine three zero seven seven five.",
    ),
    (TurnKind::Confirmation, "Yes, that's right."),
    (TurnKind::Denial, "No, that's not right."),
    (TurnKind::Loss, "A pipe burst and flooded my kitchen."),
    (TurnKind::Request, "Can I get a payout today?"),
    (TurnKind::Answer, "Yes, I approve."),
    (TurnKind::Goodbye, "Thank you, goodbye."),
];

pub(super) fn run(
    options: &CallOptions,
    overrides: Vec<kiln_cluster::Override>,
) -> Result<ExitCode> {
    options.record.as_deref().map(check_writable).transpose()?;
    let store = ModelStore::new(None)?;
    store.fetch_cluster_models()?;
    let voice = Synthesizer::load(&store, Voice::CALLER, &[])?;
    let mut caller = Caller {
        caller_number: "+15550100142".into(),
        policy_number: "4821930775".into(),
        ..Caller::default()
    };
    for (kind, text) in TURNS {
        caller
            .turns
            .push((kind, Speech::new(text, &voice.synthesize_text(text)?)));
    }
    let local_cluster = LocalCluster::start(&LocalOptions {
        calls: kiln_speech::CALLS_PER_CORE,
        models: Some(ModelKind::Speech),
        has_gateways: options.transport != TransportKind::Ingest,
        overrides,
        ..LocalOptions::default()
    })?;
    let cluster = &local_cluster.cluster;
    println!(
        "Started {} processes in three zones, with real recognition and synthesis.\n",
        cluster.nodes.len()
    );

    let mut transcript = LiveTranscript::new("Kiara", Some(open_log_reader(cluster)?));
    let call = play_cluster_call(cluster, options.transport, caller, &mut transcript);
    transcript.finish();
    let (call, ledger) = call?;
    if let Some(path) = &options.record {
        kiln_audio::wav::write_wav(path, &call.channels.each_ref().map(Vec::as_slice))?;
    }
    Ok(match super::print_payments(&ledger) {
        1 => ExitCode::SUCCESS,
        _ => ExitCode::FAILURE,
    })
}
