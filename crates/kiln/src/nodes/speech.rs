//! The parts of the nodes that use real speech models.

use anyhow::Result;
use kiln_call::policy::Preset;
use kiln_cluster::{ClusterConfig, Host};
use kiln_protocol::Audio;
use kiln_protocol::node::Stage;
use kiln_speech::{ModelStore, Recognizer, Settings, Synthesizer, Voice};

use super::NodeContext;

/// A score from words cannot hear that "yes" will go on, so the shortest wait is close to the goal.
const BASE_WAIT_MS: u32 = 560;
/// The recognizer mishears fragments. It decodes during this silence, so the final is no later.
const UTTERANCE_SILENCE_MS: u32 = 360;

/// Gives `settings` the defaults that suit the models, except for the keys that `table` has.
pub(super) fn adjust_call_settings(
    settings: &mut kiln_call::Settings,
    table: Option<&toml::Value>,
) {
    if settings.turn.preset == Preset::Balanced {
        settings.turn.base_wait_ms.get_or_insert(BASE_WAIT_MS);
        if table
            .and_then(|table| table.get("utterance_silence_ms"))
            .is_none()
        {
            settings.utterance_silence_ms = UTTERANCE_SILENCE_MS;
        }
    }
}

pub(super) fn load_settings(config: &ClusterConfig) -> Result<Settings> {
    config.parse_section("speech", &config.settings.speech)
}

fn open_store(config: &ClusterConfig) -> Result<ModelStore> {
    ModelStore::new(
        load_settings(config)?
            .model_directory
            .map(|path| config.resolve_path(&path)),
    )
}

/// Downloads the models that the nodes of `host_name` need, here where a person sees the progress.
pub(crate) fn fetch_models(config: &ClusterConfig, host_name: Option<&str>) -> Result<()> {
    let needs_models = |host: &Host| {
        let has_workers = [Stage::Asr, Stage::Tts].iter().any(|stage| {
            host.workers.get(stage) > Some(&0)
                && config.settings.find_default_pool(*stage).is_none()
        });
        has_workers && host_name.is_none_or(|name| name == host.name)
    };
    if config.settings.has_speech_models() && config.topology.hosts.iter().any(needs_models) {
        open_store(config)?.fetch_cluster_models()?;
    }
    Ok(())
}

/// Runs an `asr` or `tts` worker. The latter prepares the sentences of `templates`.
pub(super) fn run_worker(
    context: &NodeContext,
    stage: Stage,
    worker_settings: kiln_worker::Settings,
    templates: &[String],
) -> Result<()> {
    let (settings, store) = (
        load_settings(&context.config)?,
        open_store(&context.config)?,
    );
    let node = super::worker::start_worker_node(context, &worker_settings, None)?;
    let handle = node.handle();
    let wake_worker = move || handle.wake();
    let model = match stage {
        Stage::Asr => Recognizer::load(&store)?.start_model(&settings, wake_worker)?,
        _ => Synthesizer::load(&store, Voice::AGENT, templates)?
            .start_model(&settings, wake_worker)?,
    };
    super::worker::serve_model(context, worker_settings, node, model)
}

/// Returns `text` in the agent's voice.
pub(super) fn synthesize_prompt(config: &ClusterConfig, text: &str) -> Result<Vec<Audio>> {
    let audio =
        Synthesizer::load(&open_store(config)?, Voice::AGENT, &[])?.synthesize_text(text)?;
    Ok(audio.as_chunks().0.to_vec())
}
