//! The parts of the nodes that use speech servers: the `[asr.NAME]` and `[tts.NAME]` tables.

use std::collections::BTreeMap;
use std::ffi::OsString;

use anyhow::{Context, Result, bail, ensure};
use kiln_cluster::{ClusterConfig, Host, SpeechChoice};
use kiln_controller::{AgentVoices, Voice};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::SpeechOptions;
use kiln_protocol::{Audio, DEFAULT_AGENT};
use kiln_speech_servers::{PoolSettings, ServerModel, ServerPool};

use super::NodeContext;
use super::agents::{WorkerThread, start_shared_node};

pub(crate) const STAGES: [Stage; 2] = [Stage::Asr, Stage::Tts];

pub(crate) fn describe_table(config: &ClusterConfig, stage: Stage, name: &str) -> String {
    format!("{}: `{}.{name}`", config.path.display(), stage.name())
}

/// Parses and validates the existing table `name` of `stage`.
pub(crate) fn load_settings(
    config: &ClusterConfig,
    stage: Stage,
    name: &str,
) -> Result<PoolSettings> {
    let table = &config.settings.get_speech_pools(stage)[name];
    let mut settings: PoolSettings =
        config.parse_section(&format!("{}.{name}", stage.name()), table)?;
    (settings.list_paths()).for_each(|path| *path = config.resolve_path(path));
    (settings.validate(stage)).with_context(|| describe_table(config, stage, name))?;
    Ok(settings)
}

/// Returns `None` for a pool of the user's own workers.
fn load_pool(config: &ClusterConfig, stage: Stage, name: &str) -> Result<Option<ServerPool>> {
    let settings = load_settings(config, stage, name)?;
    let pool = (!settings.is_external()).then(|| ServerPool::new(stage, &settings));
    (pool.transpose()).with_context(|| describe_table(config, stage, name))
}

pub(super) fn check_settings(config: &ClusterConfig) -> Result<()> {
    for stage in STAGES {
        for name in config.settings.get_speech_pools(stage).keys() {
            ensure!(
                !load_settings(config, stage, name)?.is_external()
                    || config.settings.find_default_pool(stage) != Some(name),
                "{}: the default pool needs no table for your own workers; set the hosts' `workers.{}` to 0",
                describe_table(config, stage, name),
                stage.name()
            );
        }
    }
    Ok(())
}

/// Lists each language and voice with which an agent uses the pool `name`.
pub(crate) fn list_uses(config: &ClusterConfig, stage: Stage, name: &str) -> Vec<SpeechOptions> {
    let (settings, mut uses) = (&config.settings, Vec::new());
    if !settings.agents.contains_key(DEFAULT_AGENT)
        && settings.find_default_pool(stage) == Some(name)
    {
        uses.push(SpeechOptions::default());
    }
    for (tag, choice) in settings
        .agents
        .values()
        .flat_map(|agent| agent.list_speech_choices())
    {
        let is_used = choice.get_pool(stage).or(settings.find_default_pool(stage)) == Some(name);
        let language =
            (choice.language).filter(|language| tag.is_none_or(|tag| language.starts_with(tag)));
        let options = SpeechOptions {
            pool: None,
            language: language.or(tag.map(String::from)),
            voice: choice.voice.filter(|_| stage == Stage::Tts),
        };
        if is_used && !uses.contains(&options) {
            uses.push(options);
        }
    }
    if uses.is_empty() {
        uses.push(SpeechOptions::default());
    }
    uses
}

/// Sends one request to each pool that the workers of `host_name` serve, before nodes start with its settings.
///
/// A missing key or a failing default pool is an error, because no call would work. Another pool's failure is a warning.
/// The nodes' environment lacks the `uninherited_variables`.
pub(crate) fn probe_pools(
    config: &ClusterConfig,
    host_name: Option<&str>,
    uninherited_variables: &[OsString],
) -> Result<()> {
    for stage in STAGES {
        let has_workers = |host: &Host| {
            host.workers.get(&stage) > Some(&0) && host_name.is_none_or(|name| name == host.name)
        };
        if !config.topology.hosts.iter().any(has_workers) {
            continue;
        }
        for name in config.settings.list_used_pools(stage) {
            let (settings, table) = (
                load_settings(config, stage, &name)?,
                describe_table(config, stage, &name),
            );
            for variable in settings.list_key_variables() {
                ensure!(
                    !uninherited_variables.iter().any(|name| name == variable),
                    "{table}: the supervisor's environment lacks {variable}, and changes only with `kiln cluster down` and `up`; or use `api_key_file`"
                );
            }
            for options in list_uses(config, stage, &name)
                .iter()
                .filter(|_| !settings.is_external())
            {
                let probe = kiln_speech_servers::probe_pool(stage, &settings, options);
                match build_runtime()?.block_on(probe).context(table.clone())? {
                    Some(error) if config.settings.find_default_pool(stage) == Some(&name) => {
                        bail!("{table}: {error}")
                    }
                    Some(error) => eprintln!("warning: {table}: {error}"),
                    None => {}
                }
            }
        }
    }
    Ok(())
}

fn build_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}

/// Returns the agents' choices for a controller, to which the default agent's pools have no name.
pub(super) fn build_agent_voices(config: &ClusterConfig) -> BTreeMap<String, AgentVoices> {
    let build_voice = |choice: SpeechChoice| {
        let [asr_pool, tts_pool] = STAGES.map(|stage| {
            let name = choice.get_pool(stage);
            name.filter(|_| name != config.settings.find_default_pool(stage))
                .map(String::from)
        });
        Voice {
            asr_pool,
            tts_pool,
            name: choice.voice,
            language: choice.language,
        }
    };
    let voices = config.settings.agents.iter().map(|(name, agent)| {
        let languages = (agent.languages.keys()).map(|tag| {
            (
                tag.clone(),
                build_voice(agent.build_speech_choice(Some(tag))),
            )
        });
        let default = build_voice(agent.build_speech_choice(None));
        (
            name.clone(),
            AgentVoices {
                default,
                languages: languages.collect(),
            },
        )
    });
    voices.collect()
}

/// Starts a worker in this process for each pool of `stage` that an agent uses.
pub(super) fn spawn_workers(
    context: &NodeContext,
    stage: Stage,
    settings: &kiln_worker::Settings,
) -> Result<Vec<WorkerThread>> {
    let (config, mut threads) = (&context.config, Vec::new());
    for name in config.settings.list_used_pools(stage) {
        let Some(pool) = load_pool(config, stage, &name)? else {
            continue;
        };
        let settings = kiln_worker::Settings {
            drain_timeout_ms: settings.drain_timeout_ms,
            pool: (config.settings.find_default_pool(stage) != Some(&name)).then_some(name),
            ..Default::default()
        };
        let node = start_shared_node(
            context,
            stage,
            settings.pool.as_deref(),
            &settings,
            Some(pool.get_capacity()),
        )?;
        let handle = node.handle();
        let model = ServerModel::new(pool, move || handle.wake())?;
        threads.push(std::thread::spawn(move || {
            kiln_worker::run(settings, node, model)
        }));
    }
    Ok(threads)
}

/// Returns `text` in the default agent's voice from the `tts` pool `name`.
///
/// The audio is kept on disk, so a gateway needs the server only when the text or the settings change.
/// It must start without the server too, and then has no audio for the text.
pub(super) fn synthesize_prompt(config: &ClusterConfig, name: &str, text: &str) -> Vec<Audio> {
    let agent = config
        .settings
        .agents
        .get(DEFAULT_AGENT)
        .cloned()
        .unwrap_or_default();
    let options = SpeechOptions {
        pool: None,
        language: agent.language,
        voice: agent.voice,
    };
    let input = format!("{text}\n{options:?}\n{}", config.settings.tts[name]);
    let directory = config.get_data_path("prompts");
    let path = directory.join(format!(
        "{:016x}.ulaw",
        xxhash_rust::xxh3::xxh3_64(input.as_bytes())
    ));
    let request_audio = || -> Result<Vec<u8>> {
        let pool = load_pool(config, Stage::Tts, name)?.context("the pool has no server")?;
        let mut audio = Vec::new();
        let synthesis =
            pool.synthesize_text(text, Some(&options), |chunk| audio.extend(chunk.audio));
        build_runtime()?
            .block_on(synthesis)
            .map_err(anyhow::Error::from_boxed)?;
        let partial_path = path.with_extension(std::process::id().to_string());
        std::fs::create_dir_all(&directory)?;
        std::fs::write(&partial_path, &audio)?;
        std::fs::rename(partial_path, &path)?;
        Ok(audio)
    };
    let audio = std::fs::read(&path)
        .or_else(|_| request_audio())
        .unwrap_or_else(|error| {
            tracing::warn!(
                text,
                "this prompt is silent until the gateway restarts: {error:#}"
            );
            kiln_audio::SILENT_FRAME.into()
        });
    audio.as_chunks().0.to_vec()
}
