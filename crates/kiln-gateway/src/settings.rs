//! The gateway's settings.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// One gateway's carrier-facing addresses. An absent address turns its protocol off.
#[derive(Clone, Debug, Default)]
pub struct Listeners {
    /// Twilio's webhooks and media streams, over TCP.
    pub twilio: Option<SocketAddr>,
    /// SIP over UDP and TCP. RTP uses the same IP address.
    pub sip: Option<SocketAddr>,
    /// SIP over TLS. It is used only with `sip` and [`SipSettings::tls`].
    pub sip_tls: Option<SocketAddr>,
}

/// The settings that all gateways of a cluster share.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The number of calls at which one gateway refuses new ones. It still adopts calls.
    /// It also passes new calls on while it has a tenth of this number more than the median gateway.
    pub max_calls: usize,
    /// The number of new calls in one second above which one gateway refuses them.
    pub max_calls_per_second: u32,
    /// The limit on open signalling connections for each listener. Media streams do not count.
    pub max_connections: usize,
    /// An 8 kHz WAV file to play when no controller can continue a call. Default: scripted audio.
    pub apology_file: Option<PathBuf>,
    /// The same for the filler in an outage. With only `apology_file`, no filler plays.
    pub filler_file: Option<PathBuf>,
    /// Twilio Media Streams.
    pub twilio: TwilioSettings,
    /// SIP and RTP.
    pub sip: SipSettings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_calls: 10_000,
            max_calls_per_second: 1000,
            max_connections: 4096,
            apology_file: None,
            filler_file: None,
            twilio: TwilioSettings::default(),
            sip: SipSettings::default(),
        }
    }
}

/// The settings for Twilio Media Streams.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct TwilioSettings {
    /// A file with the account's auth token, or two on separate lines during a rotation. With it, every request must be signed.
    pub auth_token_file: Option<PathBuf>,
    /// The scheme, host and any path prefix at which Twilio reaches the webhooks. Default: the request's `Host`.
    pub public_url: Option<String>,
    /// The stream URL given to Twilio; `{gateway}` is replaced with the gateway's name.
    /// Default: `/twilio/stream` on the webhooks' host.
    pub stream_url: Option<String>,
    /// The phone number or SIP URI that transfers dial.
    pub transfer_to: Option<String>,
    /// With it, a call leaves a frozen gateway by a redirect through Twilio's REST API.
    pub account_sid: Option<String>,
    /// The REST API of the account's region. Default: `https://api.twilio.com`.
    pub api_url: Option<String>,
    /// Has Twilio send the caller's audio to a second gateway too, so that a gateway's failure loses none
    /// (`journal/carrier-failover.md`). It is off because Twilio bills each stream. Turn it on unless
    /// asking the caller to repeat a sentence is acceptable.
    pub redundant_stream: bool,
    /// Each gateway's host and port for streams, by name. They come from the cluster's layout.
    #[serde(skip)]
    pub gateway_addresses: BTreeMap<String, String>,
    /// Serves HTTPS and WSS instead of HTTP and WS.
    pub tls: Option<TlsSettings>,
}

/// The settings for SIP and RTP.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct SipSettings {
    /// The networks that may send SIP. If empty, only loopback addresses may.
    pub allowed_networks: Vec<IpNet>,
    /// The address that SIP and SDP advertise. Default: that of the gateway's host.
    pub public_ip: Option<IpAddr>,
    /// The first and last UDP port for RTP and RTCP.
    pub rtp_ports: [u16; 2],
    /// Sends no RTP while the agent is silent, which saves gateway CPU (`journal/rtp-ports.md`). It is
    /// off because some carriers then stop sending or hang up. Turn it on for one that is known not to.
    pub suppress_silence: bool,
    /// Receives RTP through one ring instead of each call's socket, if the gateway has `CAP_BPF`.
    pub packet_ring: bool,
    /// Sends RTP through one raw socket instead of each call's socket, if the gateway has `CAP_NET_RAW`.
    pub raw_socket: bool,
    /// Refuses calls that do not offer SRTP.
    pub require_srtp: bool,
    /// The SIP URI that transfers refer to.
    pub transfer_to: Option<String>,
    /// The certificate for SIP over TLS.
    pub tls: Option<TlsSettings>,
    /// The authorities that sign the carrier's certificate, for TLS connections to the carrier.
    pub carrier_ca_file: PathBuf,
    /// The name in that certificate, for a carrier whose SIP headers name only IP addresses.
    pub carrier_tls_name: Option<String>,
    /// Answers the carrier's digest challenges.
    pub credentials: Option<SipCredentials>,
}

/// A trunk's digest credentials.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct SipCredentials {
    /// The user name.
    pub username: String,
    /// A file with the password.
    pub password_file: PathBuf,
}

impl Default for SipSettings {
    fn default() -> Self {
        Self {
            allowed_networks: Vec::new(),
            public_ip: None,
            rtp_ports: [10_000, 19_999],
            suppress_silence: false,
            packet_ring: true,
            raw_socket: true,
            require_srtp: false,
            transfer_to: None,
            tls: None,
            carrier_ca_file: "/etc/ssl/certs/ca-certificates.crt".into(),
            carrier_tls_name: None,
            credentials: None,
        }
    }
}

impl TwilioSettings {
    fn validate_account(&self, listeners: &Listeners) -> anyhow::Result<()> {
        let auth_token = crate::twilio::AuthTokens::load(self)?;
        let is_local = listeners
            .twilio
            .is_none_or(|address| address.ip().is_loopback());
        let Some(account_sid) = &self.account_sid else {
            ensure!(
                is_local,
                "gateway.twilio.account_sid and public_url are required beyond loopback, so that a call can leave a frozen gateway"
            );
            ensure!(
                !self.redundant_stream,
                "gateway.twilio.redundant_stream requires account_sid"
            );
            return Ok(());
        };
        ensure!(
            crate::twilio::is_sid(account_sid),
            "gateway.twilio.account_sid is {account_sid:?}: expected letters and digits"
        );
        ensure!(
            auth_token.is_some() && (is_local || self.public_url.is_some()),
            "gateway.twilio.account_sid requires auth_token_file and public_url"
        );
        let names_gateways = (self.stream_url.as_ref())
            .map_or(self.public_url.is_none(), |url| url.contains("{gateway}"));
        ensure!(
            names_gateways || !self.redundant_stream,
            "gateway.twilio.redundant_stream requires a stream_url with {{gateway}}"
        );
        Ok(())
    }
}

/// Reads the file of the setting `key`, without a byte order mark or surrounding white space.
pub(crate) fn read_secret(key: &str, path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("{key}: cannot read {}", path.display()))?;
    let secret = text.trim_start_matches('\u{feff}').trim();
    ensure!(!secret.is_empty(), "{key}: {} is empty", path.display());
    Ok(secret.to_owned())
}

impl SipSettings {
    pub(crate) fn read_password(&self) -> anyhow::Result<Option<String>> {
        (self.credentials.as_ref())
            .map(|credentials| {
                read_secret(
                    "gateway.sip.credentials.password_file",
                    &credentials.password_file,
                )
            })
            .transpose()
    }

    pub(crate) fn is_allowed(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        if self.allowed_networks.is_empty() {
            return address.is_loopback();
        }
        self.allowed_networks
            .iter()
            .any(|network| network.contains(&address))
    }
}

/// A server certificate.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct TlsSettings {
    /// The certificate chain, in PEM.
    pub certificate_file: PathBuf,
    /// The private key, in PEM.
    pub key_file: PathBuf,
}

impl Settings {
    /// Returns the paths of all files that the settings name, so that they can be resolved.
    pub fn list_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let certificates = self.twilio.tls.iter_mut().chain(&mut self.sip.tls);
        certificates
            .flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file])
            .chain(&mut self.apology_file)
            .chain(&mut self.filler_file)
            .chain(&mut self.twilio.auth_token_file)
            .chain(
                self.sip
                    .credentials
                    .iter_mut()
                    .map(|credentials| &mut credentials.password_file),
            )
            .chain([&mut self.sip.carrier_ca_file])
    }

    /// Checks the values and the files, and that each listener beyond loopback has a carrier check.
    pub fn validate(&self, listeners: &Listeners) -> anyhow::Result<()> {
        if let Some(address) = listeners.twilio {
            ensure!(
                address.ip().is_loopback() || self.twilio.auth_token_file.is_some(),
                "gateway.twilio.auth_token_file is required to listen on {address}, which is not a loopback address"
            );
        }
        if let Some(address) = listeners.sip {
            for address in listeners.sip_tls.iter().chain([&address]) {
                ensure!(
                    address.ip().is_loopback() || !self.sip.allowed_networks.is_empty(),
                    "gateway.sip.allowed_networks is required to listen on {address}, which is not a loopback address"
                );
            }
            ensure!(
                !self.sip.public_ip.unwrap_or(address.ip()).is_unspecified(),
                "gateway.sip.public_ip is required to listen on {address}"
            );
        }
        let urls = [
            ("public_url", &self.twilio.public_url, ["http", "https"]),
            ("api_url", &self.twilio.api_url, ["http", "https"]),
            ("stream_url", &self.twilio.stream_url, ["ws", "wss"]),
        ];
        for (key, url, schemes) in urls {
            let Some(url) = url else { continue };
            ensure!(
                url.split_once("://")
                    .is_some_and(|(scheme, _)| schemes.contains(&scheme))
                    && !url.contains('?'),
                "gateway.twilio.{key} is {url:?}: expected a URL with a scheme in {schemes:?} and no query"
            );
        }
        self.twilio.validate_account(listeners)?;
        self.sip.read_password()?;
        if let Some(tls) = &self.twilio.tls {
            crate::tls::load_acceptor(tls).context("gateway.twilio.tls")?;
        }
        if let Some(tls) = &self.sip.tls {
            crate::tls::load_connector(tls, &self.sip.carrier_ca_file)
                .context("gateway.sip.tls")?;
        }
        if let Some(target) = &self.twilio.transfer_to {
            let is_number = target.contains(|character: char| character.is_ascii_digit())
                && target
                    .chars()
                    .all(|character| character.is_ascii_digit() || "+-(). ".contains(character));
            ensure!(
                is_number
                    || (["sip:", "sips:"]
                        .iter()
                        .any(|scheme| target.starts_with(scheme))
                        && !target.contains(' ')),
                "gateway.twilio.transfer_to is {target:?}: expected a phone number or a sip URI"
            );
        }
        let [first_port, last_port] = self.sip.rtp_ports;
        ensure!(
            first_port > 0 && first_port % 2 == 0 && first_port < last_port,
            "gateway.sip.rtp_ports is [{first_port}, {last_port}]: expected an even first port below the last"
        );
        if let Some(uri) = &self.sip.transfer_to {
            ensure!(
                ["sip:", "sips:", "tel:"]
                    .iter()
                    .any(|scheme| uri.starts_with(scheme))
                    && uri.bytes().all(|byte| byte.is_ascii_graphic()),
                "gateway.sip.transfer_to is {uri:?}: expected a sip, sips or tel URI"
            );
            rsipstack::sip::parse_uri(uri)
                .with_context(|| format!("gateway.sip.transfer_to is {uri:?}"))?;
        }
        Ok(())
    }
}
