//! `kiln gateway`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kiln_archive::Archive;
use kiln_cluster::{NodeKind, Port};
use kiln_gateway::{
    APOLOGY_TEXT, FILLER_TEXT, FailurePrompts, Listeners, OverflowSettings, OverflowSetup, Settings,
};
use kiln_models::script::encode_fixed_prompt;
use kiln_protocol::Audio;
use kiln_protocol::node::Stage;

use super::NodeContext;

/// What a call holds, with room for an uneven spread of the calls.
const HEAP_BYTES_PER_CALL: usize = 128 << 10;

pub(super) fn check_settings(context: &NodeContext) -> Result<()> {
    let settings = load_settings(context)?;
    if let Some(path) = &settings.apology_file {
        read_prompt(path).context("gateway.apology_file")?;
    }
    if let Some(path) = &settings.filler_file {
        read_prompt(path).context("gateway.filler_file")?;
    }
    for prompt in load_overflow_settings(context, &settings)?.prompts.values() {
        (prompt.audio_file.as_deref().map(read_prompt).transpose()).context("overflow.prompts")?;
    }
    check_models(context, &settings)?;
    let has_gateway_pool = (context.config.settings.pools.values()).any(|pool| pool.gateways > 0);
    ensure!(
        !has_gateway_pool
            || !settings.twilio.redundant_stream
            || settings.twilio.stream_url.is_some(),
        "{}: `gateway.twilio.stream_url`: required for `redundant_stream` with a pool of gateways",
        context.config.path.display()
    );
    // SIP is left out, because its default `public_ip` needs the host's name to resolve.
    let listeners = Listeners {
        twilio: (settings.twilio.auth_token_file.is_some())
            .then(|| context.spec.get_listen_address(Port::Twilio)),
        ..Default::default()
    };
    settings
        .validate(&listeners)
        .with_context(|| context.config.path.display().to_string())
}

/// Simulated models, the default, answer a real caller with noise. So they need to be named if a
/// carrier can reach the gateway.
fn check_models(NodeContext { config, spec }: &NodeContext, settings: &Settings) -> Result<()> {
    let has_carrier = !spec.get_listen_address(Port::Sip).ip().is_loopback()
        && (settings.twilio.auth_token_file.is_some() || !settings.sip.allowed_networks.is_empty());
    let has_own_workers = [Stage::Asr, Stage::Tts].iter().any(|&stage| {
        config
            .topology
            .count_nodes(NodeKind::Worker { stage }, None)
            > 0
            && config.settings.find_default_pool(stage).is_none()
    });
    ensure!(
        config.settings.models.is_some() || !has_carrier || !has_own_workers,
        "{}: `models`: required because a carrier can reach the gateways; set \"speech\", or [asr.default] and [tts.default], for real callers, or \"simulated\" for a load test, whose audio is noise",
        config.path.display()
    );
    Ok(())
}

pub(crate) fn run(context: &NodeContext) -> Result<()> {
    let mut settings = load_settings(context)?;
    // Beyond loopback, a protocol is served only if its carrier check is configured.
    let select_address = |port, is_checked, key| {
        let address = context.spec.get_listen_address(port);
        let is_enabled = is_checked || address.ip().is_loopback();
        if !is_enabled {
            tracing::warn!("not listening on {address}, because gateway.{key} is not set");
        }
        is_enabled.then_some(address)
    };
    let listeners = Listeners {
        twilio: select_address(
            Port::Twilio,
            settings.twilio.auth_token_file.is_some(),
            "twilio.auth_token_file",
        ),
        sip: select_address(
            Port::Sip,
            !settings.sip.allowed_networks.is_empty(),
            "sip.allowed_networks",
        ),
        sip_tls: Some(context.spec.get_listen_address(Port::SipTls)),
    };
    if settings.sip.public_ip.is_none()
        && listeners
            .sip
            .is_some_and(|address| address.ip().is_unspecified())
    {
        let address = context.spec.get_address(Port::Sip);
        let mut resolved = address
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve {address}"))?;
        settings.sip.public_ip = resolved
            .find(SocketAddr::is_ipv4)
            .map(|address| address.ip());
    }
    let gateways = context
        .config
        .topology
        .list_nodes()
        .into_iter()
        .filter(|node| node.kind == context.spec.kind);
    settings.twilio.gateway_addresses = gateways
        .map(|node| (node.name.clone(), node.get_address(Port::Twilio)))
        .collect();
    let call_count = context.compute_share().rated_call_count;
    crate::heap::prefault_heap(HEAP_BYTES_PER_CALL * call_count as usize);
    let prompts = load_failure_prompts(context, &settings)?;
    let overflow = load_overflow(context, &settings)?;
    kiln_gateway::run(
        settings,
        context.start_node()?,
        listeners,
        prompts,
        overflow,
    )
}

fn load_failure_prompts(context: &NodeContext, settings: &Settings) -> Result<FailurePrompts> {
    let apology = load_prompt(context, APOLOGY_TEXT, settings.apology_file.as_deref())
        .context("gateway.apology_file")?;
    let filler = match (&settings.filler_file, &settings.apology_file) {
        // The default may not be in the callers' language.
        (None, Some(_)) => Vec::new(),
        (path, _) => {
            load_prompt(context, FILLER_TEXT, path.as_deref()).context("gateway.filler_file")?
        }
    };
    Ok(FailurePrompts {
        apology,
        filler: filler.into(),
    })
}

fn load_overflow_settings(
    NodeContext { config, .. }: &NodeContext,
    gateway: &Settings,
) -> Result<OverflowSettings> {
    let mut settings: OverflowSettings =
        config.parse_section("overflow", &config.settings.overflow)?;
    for path in (settings.prompts.values_mut()).filter_map(|prompt| prompt.audio_file.as_mut()) {
        *path = config.resolve_path(path);
    }
    (settings.validate(gateway.twilio.account_sid.is_some()))
        .with_context(|| config.path.display().to_string())?;
    Ok(settings)
}

fn load_overflow(context: &NodeContext, gateway: &Settings) -> Result<OverflowSetup> {
    let mut setup = OverflowSetup {
        settings: load_overflow_settings(context, gateway)?,
        ..Default::default()
    };
    for &prompt in setup.settings.list_prompts() {
        let path =
            (setup.settings.prompts.get(&prompt)).and_then(|prompt| prompt.audio_file.as_deref());
        let audio = load_prompt(context, setup.settings.get_text(prompt), path)
            .context("overflow.prompts")?;
        setup.prompts.insert(prompt, audio.into());
    }
    if setup.settings.callback.is_some() {
        setup.archive = Some(Archive::open(&context.config.load_archive_settings()?)?);
    }
    Ok(setup)
}

fn load_settings(context: &NodeContext) -> Result<Settings> {
    let config = &context.config;
    let mut settings: Settings = config.parse_section("gateway", &config.settings.gateway)?;
    settings.sip.public_ip = context.spec.public_ip.or(settings.sip.public_ip);
    super::desks::apply_default_desk(config, &mut settings)?;
    for path in settings.list_paths() {
        *path = config.resolve_path(path);
    }
    Ok(settings)
}

/// Returns the audio in the file at `path`, or else `text` as the cluster's models would say it.
fn load_prompt(
    NodeContext { config, .. }: &NodeContext,
    text: &str,
    path: Option<&Path>,
) -> Result<Vec<Audio>> {
    match path {
        Some(path) => read_prompt(path),
        None if let Some(name) = config.settings.find_default_pool(Stage::Tts) => {
            Ok(super::speech_servers::synthesize_prompt(config, name, text))
        }
        None if config.settings.has_speech_models() => {
            super::speech::synthesize_prompt(config, text)
        }
        None => Ok(encode_fixed_prompt(text, rand::random())),
    }
}

fn read_prompt(path: &Path) -> Result<Vec<Audio>> {
    Ok(kiln_audio::wav::read_wav(path)?[0].as_chunks().0.to_vec())
}
