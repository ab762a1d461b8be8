//! The `[desk.NAME]` tables, and the webhook that precedes a transfer.

use anyhow::{Context, Result, ensure};
use kiln_admin::{TransferAnnouncer, Webhook};
use kiln_archive::Archive;
use kiln_cluster::ClusterConfig;
use kiln_controller::{AGENT_FALLBACK, DEFAULT_DESK, Desk, Desks, TransferWebhook};
use kiln_log::LogReader;

/// Twilio rings for at least 5 s, and a SIP transaction for at most 3 minutes.
const RING_TIMEOUTS_S: std::ops::RangeInclusive<u32> = 5..=170;

/// Parses and validates the desks.
pub(super) fn load_desks(config: &ClusterConfig) -> Result<Desks> {
    let mut desks = Desks::default();
    for (name, table) in &config.settings.desks {
        let mut desk = config.parse_section(&format!("desk.{name}"), table)?;
        normalize_desk(config, name, &mut desk)
            .with_context(|| config.path.display().to_string())?;
        desks.0.insert(name.clone(), desk);
    }
    Ok(desks)
}

fn normalize_desk(config: &ClusterConfig, name: &str, desk: &mut Desk) -> Result<()> {
    ensure!(
        kiln_protocol::is_valid_agent_name(name) && name != AGENT_FALLBACK,
        "`desk.{name}`: a name must consist of 1 to 64 letters, digits, `-` and `_`, and must not be `{AGENT_FALLBACK}`"
    );
    desk.to = kiln_gateway::parse_transfer_target(&desk.to).with_context(|| {
        format!(
            "`desk.{name}.to` is {:?}: expected a phone number, or a sip or sips URI",
            desk.to
        )
    })?;
    ensure!(
        RING_TIMEOUTS_S.contains(&desk.ring_timeout_s),
        "`desk.{name}.ring_timeout_s` is {}: expected {} to {}",
        desk.ring_timeout_s,
        RING_TIMEOUTS_S.start(),
        RING_TIMEOUTS_S.end()
    );
    for (key, fallback) in [
        ("on_busy", &desk.on_busy),
        ("on_no_answer", &desk.on_no_answer),
    ] {
        if let Some(fallback) = fallback.as_deref().filter(|name| *name != AGENT_FALLBACK) {
            let key = format!("desk.{name}.{key}");
            ensure!(
                fallback != name,
                "`{key}`: a transfer tries each desk once, so name another desk or `{AGENT_FALLBACK}`"
            );
            config.settings.check_desk_name(&key, fallback)?;
        }
    }
    Ok(())
}

/// Makes `[desk.default]` the target of the transfers that a gateway starts without a controller.
pub(super) fn apply_default_desk(
    config: &ClusterConfig,
    settings: &mut kiln_gateway::Settings,
) -> Result<()> {
    if let Some(desk) = load_desks(config)?.0.remove(DEFAULT_DESK) {
        ensure!(
            settings.sip.transfer_to.is_none() && settings.twilio.transfer_to.is_none(),
            "{}: `desk.{DEFAULT_DESK}` replaces `gateway.sip.transfer_to` and `gateway.twilio.transfer_to`; delete those",
            config.path.display()
        );
        settings.sip.transfer_to = Some(kiln_gateway::build_target_uri(&desk.to));
        settings.twilio.transfer_to = Some(desk.to);
    }
    Ok(())
}

/// Returns `None` without a `console.webhook_url`.
pub(super) fn open_transfer_webhook(config: &ClusterConfig) -> Result<Option<TransferWebhook>> {
    let Some(webhook) = Webhook::new(&super::console::load_settings(config)?)? else {
        return Ok(None);
    };
    let archive = Archive::open(&config.load_archive_settings()?)?;
    let announcer =
        TransferAnnouncer::new(webhook, LogReader::new(&config.load_access()?, archive));
    let (sender, deliveries) = std::sync::mpsc::channel();
    Ok(Some(TransferWebhook {
        start_delivery: Box::new(move |id| {
            let sender = sender.clone();
            announcer.start_delivery(id.call_id, id.attempt, move || _ = sender.send(id))
        }),
        deliveries,
    }))
}
