//! The requests of Twilio's REST API that place a call and change a live one.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Form, Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::post;
use base64::prelude::{BASE64_STANDARD, Engine};
use kiln_cluster::Override;
use kiln_protocol::Timestamp;
use tokio::sync::oneshot;

use super::twiml::{StreamTarget, Verb, parse_twiml};
use crate::transport::CallKey;
use crate::transport::directory::Directory;
use crate::transport::move_limit::{API_LATENCY, MoveLimit};

pub(super) const ACCOUNT_SID: &str = "AC00000000000000000000000000000000";

pub(super) enum CallUpdate {
    ReplaceTwiml(VecDeque<Verb>),
    StartStream(StreamTarget),
}

pub(super) struct ApiRequest {
    pub call: CallKey,
    pub call_sid: String,
    pub update: CallUpdate,
    /// Dropped unsent if the request fails.
    pub acceptance: oneshot::Sender<()>,
}

/// A call that the platform places.
pub(super) struct OutboundCall {
    pub number: String,
    pub url: String,
    pub status_url: String,
    pub rings_until: Timestamp,
}

struct Registry {
    directory: Directory<OutboundCall>,
    authorization: String,
    limit: OnceLock<Arc<MoveLimit>>,
    /// By transport index.
    senders: Mutex<Vec<mpsc::Sender<ApiRequest>>>,
}

/// A stand-in for Twilio's REST API on a loopback port, for all generator threads of a run.
pub struct TwilioApi {
    address: SocketAddr,
    token_file: tempfile::NamedTempFile,
    registry: Arc<Registry>,
    _runtime: tokio::runtime::Runtime,
}

impl TwilioApi {
    pub(crate) fn start() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("twilio-api")
            .enable_all()
            .build()?;
        let listener = runtime.block_on(tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let address = listener.local_addr()?;
        let token = format!("{:032x}", rand::random::<u128>());
        let token_file = tempfile::NamedTempFile::new()?;
        std::fs::write(&token_file, &token)?;
        let registry = Arc::new(Registry {
            authorization: format!(
                "Basic {}",
                BASE64_STANDARD.encode(format!("{ACCOUNT_SID}:{token}"))
            ),
            directory: Directory::default(),
            limit: OnceLock::new(),
            senders: Mutex::default(),
        });
        let router = axum::Router::new()
            .route(
                &format!("/2010-04-01/Accounts/{ACCOUNT_SID}/Calls/{{*resource}}"),
                post(handle_request),
            )
            .route(
                &format!("/2010-04-01/Accounts/{ACCOUNT_SID}/Calls.json"),
                post(handle_new_call),
            )
            .with_state(Arc::clone(&registry));
        runtime.spawn(axum::serve(listener, router).into_future());
        Ok(Self {
            address,
            token_file,
            registry,
            _runtime: runtime,
        })
    }

    /// Returns the settings with which a local cluster's gateways use this API.
    pub(crate) fn list_overrides(&self, has_redundant_media: bool) -> Result<Vec<Override>> {
        [
            format!("account_sid={ACCOUNT_SID}"),
            format!("api_url=http://{}", self.address),
            format!("auth_token_file={}", self.token_file.path().display()),
            // Peers cannot derive a gateway's listener from its address behind the fault proxy.
            "stream_url=ws://{gateway}/twilio/stream".to_owned(),
            format!("redundant_stream={has_redundant_media}"),
        ]
        .iter()
        .map(|setting| {
            format!("gateway.twilio.{setting}")
                .parse()
                .map_err(anyhow::Error::msg)
        })
        .collect()
    }

    pub(super) fn register_number(&self, number: &str, sender: &mpsc::Sender<OutboundCall>) {
        self.registry.directory.register_number(number, sender);
    }

    pub(crate) fn set_limit(&self, limit: Arc<MoveLimit>) {
        self.registry.limit.get_or_init(|| limit);
    }

    /// Returns a new transport's index, and the receiver of the requests about its calls.
    pub(super) fn register_transport(&self) -> (usize, mpsc::Receiver<ApiRequest>) {
        let (sender, receiver) = mpsc::channel();
        let mut senders = self
            .registry
            .senders
            .lock()
            .expect("no holder of the lock panics");
        senders.push(sender);
        (senders.len() - 1, receiver)
    }
}

/// Creates a `CallSid` that leads the API to the call.
pub(super) fn create_call_sid(transport_index: usize, call: CallKey) -> String {
    format!(
        "CA{transport_index:08x}{:08x}{:016x}",
        call.0,
        rand::random::<u64>()
    )
}

async fn handle_new_call(
    State(registry): State<Arc<Registry>>,
    headers: HeaderMap,
    Form(mut form): Form<BTreeMap<String, String>>,
) -> (StatusCode, &'static str) {
    let mut parse_call = || {
        let timeout = Duration::from_secs(form.remove("Timeout")?.parse().ok()?);
        Some(OutboundCall {
            number: form.remove("To")?,
            url: form.remove("Url")?,
            status_url: form.remove("StatusCallback")?,
            rings_until: kiln_net::read_clock() + timeout,
        })
    };
    let status = if !registry.is_authorized(&headers) {
        StatusCode::UNAUTHORIZED
    } else if parse_call().is_some_and(|call| {
        registry
            .directory
            .forward_request(&call.number.clone(), call)
    }) {
        StatusCode::CREATED
    } else {
        StatusCode::BAD_REQUEST
    };
    (status, "{}")
}

async fn handle_request(
    State(registry): State<Arc<Registry>>,
    Path(resource): Path<String>,
    headers: HeaderMap,
    Form(form): Form<BTreeMap<String, String>>,
) -> (StatusCode, &'static str) {
    if let Some(limit) = registry.limit.get().cloned() {
        let moved_call = form.contains_key("Twiml").then_some(resource.as_str());
        if !limit.admit_request(kiln_net::read_clock(), moved_call) {
            return (StatusCode::TOO_MANY_REQUESTS, "{}");
        }
        // A task returns the token even if the client disconnects.
        _ = tokio::spawn(async move {
            tokio::time::sleep(API_LATENCY).await;
            limit.finish_request();
        })
        .await;
    }
    let status = if !registry.is_authorized(&headers) {
        StatusCode::UNAUTHORIZED
    } else if let Some(acceptance) = registry.forward_request(&resource, &form)
        && acceptance.await.is_ok()
    {
        StatusCode::OK
    } else {
        StatusCode::BAD_REQUEST
    };
    (status, "{}")
}

impl Registry {
    fn is_authorized(&self, headers: &HeaderMap) -> bool {
        (headers.get(header::AUTHORIZATION)).is_some_and(|value| *value == *self.authorization)
    }

    fn forward_request(
        &self,
        resource: &str,
        form: &BTreeMap<String, String>,
    ) -> Option<oneshot::Receiver<()>> {
        let (call_sid, update) = match resource.strip_suffix("/Streams.json") {
            Some(call_sid) => (call_sid, CallUpdate::StartStream(parse_stream_form(form)?)),
            None => (
                resource.strip_suffix(".json")?,
                CallUpdate::ReplaceTwiml(parse_twiml(form.get("Twiml")?).ok()?),
            ),
        };
        let parse_index = |range| usize::from_str_radix(call_sid.get(range)?, 16).ok();
        let (acceptance, receiver) = oneshot::channel();
        let request = ApiRequest {
            call: CallKey(parse_index(10..18)?),
            call_sid: call_sid.to_owned(),
            update,
            acceptance,
        };
        self.senders
            .lock()
            .ok()?
            .get(parse_index(2..10)?)?
            .send(request)
            .ok()?;
        Some(receiver)
    }
}

fn parse_stream_form(form: &BTreeMap<String, String>) -> Option<StreamTarget> {
    let get_parameter = |number: u32| {
        let [name, value] =
            ["Name", "Value"].map(|field| form.get(&format!("Parameter{number}.{field}")).cloned());
        name.zip(value)
    };
    Some(StreamTarget {
        name: form.get("Name").cloned().unwrap_or_default(),
        url: form.get("Url")?.clone(),
        parameters: (1..).map_while(get_parameter).collect(),
    })
}
