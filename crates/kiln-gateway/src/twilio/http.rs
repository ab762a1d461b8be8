//! The HTTP server: routing, signature checks and the WebSocket upgrade.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::upgrade::OnUpgrade;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use kiln_protocol::node::Member;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tungstenite::handshake::server::create_response_with_body;

use super::overflow::Step;
use super::signature::verify_signature;
use super::socket::Socket;
use super::urls::UrlSettings;
use super::webhook::{Form, Webhooks};
use super::{Failover, TwilioStream, twiml};
use crate::leg::MediaLink;
use crate::listener::{Activity, start_tcp_listener};
use crate::overflow::Overflow;
use crate::refusals::RefusalLog;
use crate::signalling::HANDSHAKE_TIMEOUT;
use crate::{Settings, tls};

/// The limit on a request's header and on its body.
const MAX_REQUEST_BYTES: usize = 32 * 1024;

type Transport = TokioIo<Either<TcpStream, TlsStream<TcpStream>>>;

struct Server {
    webhooks: Arc<Webhooks>,
    link: MediaLink,
    auth_tokens: Option<super::AuthTokens>,
    urls: UrlSettings,
    refusals: RefusalLog,
    /// Limits the streams that have not yet sent `start`.
    upgrade_permits: Arc<Semaphore>,
    acceptor: Option<TlsAcceptor>,
}

pub(crate) fn start_server(
    address: SocketAddr,
    settings: &Settings,
    member: &Member,
    link: MediaLink,
    overflow: Arc<Overflow>,
) -> anyhow::Result<Arc<Failover>> {
    let (max_connections, settings) = (settings.max_connections, &settings.twilio);
    let urls = UrlSettings::new(settings, member, address);
    let failover = Arc::new(Failover::new(
        settings,
        urls.clone(),
        member,
        link.clone(),
        overflow,
    )?);
    let server = Arc::new(Server {
        webhooks: Arc::new(Webhooks::new(link.clone(), failover.clone())),
        link,
        auth_tokens: super::AuthTokens::load(settings)?,
        urls,
        refusals: RefusalLog::default(),
        upgrade_permits: Arc::new(Semaphore::new(max_connections)),
        acceptor: settings
            .tls
            .as_ref()
            .map(tls::load_acceptor)
            .transpose()
            .context("gateway.twilio.tls")?,
    });
    start_tcp_listener(
        address,
        max_connections,
        |_| true,
        move |stream, peer, activity| server.clone().serve_connection(stream, peer, activity),
    )?;
    Ok(failover)
}

impl Server {
    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        peer: SocketAddr,
        activity: Activity,
    ) -> anyhow::Result<()> {
        let transport: Transport = TokioIo::new(match &self.acceptor {
            Some(acceptor) => {
                Either::Right(timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??)
            }
            None => Either::Left(stream),
        });
        let service = service_fn(|request| async {
            activity.record_request();
            let result = self.route_request(request).await;
            if matches!(result, Err(StatusCode::FORBIDDEN)) {
                self.refusals.record_refusal(
                    peer,
                    "X-Twilio-Signature does not match the auth token and public URL",
                );
            }
            Ok::<_, Infallible>(result.unwrap_or_else(build_status_response))
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HANDSHAKE_TIMEOUT)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(transport, service)
            .with_upgrades()
            .await?;
        Ok(())
    }

    async fn route_request(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response<String>, StatusCode> {
        match (request.method(), request.uri().path()) {
            // A full gateway stays healthy, because it still serves redirects.
            (&Method::GET, "/twilio/health") if self.link.is_unavailable() => {
                Err(StatusCode::SERVICE_UNAVAILABLE)
            }
            (&Method::GET, "/twilio/health") => Ok(build_status_response(StatusCode::OK)),
            // A load balancer may route on a prefix that names the gateway.
            (&Method::GET, path) if path.ends_with("/twilio/stream") => {
                self.upgrade_connection(request)
            }
            (&Method::POST, _) => self.serve_webhook(request).await,
            _ => Err(StatusCode::NOT_FOUND),
        }
    }

    async fn serve_webhook(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response<String>, StatusCode> {
        let (head, body) = request.into_parts();
        let body = timeout(
            HANDSHAKE_TIMEOUT,
            Limited::new(body, MAX_REQUEST_BYTES).collect(),
        )
        .await
        .map_err(|_| StatusCode::REQUEST_TIMEOUT)?
        .map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;
        let form = Form(
            form_urlencoded::parse(&body.to_bytes())
                .into_owned()
                .collect(),
        );
        let url = self
            .urls
            .build_webhook_url(&head)
            .ok_or(StatusCode::BAD_REQUEST)?;
        self.check_signature(&head, &[url], &form.0)?;
        let mut urls = self
            .urls
            .build_public_urls(&head)
            .ok_or(StatusCode::BAD_REQUEST)?;
        let webhooks = self.webhooks.clone();
        let segments: Vec<_> = self.urls.strip_prefix(head.uri.path()).split('/').collect();
        let call_sid = form.get_call_sid();
        if let ["", "twilio", "overflow", step @ ..] = &segments[..] {
            let step = Step::parse(step).ok_or(StatusCode::NOT_FOUND)?;
            if self.link.masks_tokens() {
                urls.token_key = call_sid;
            }
            return (webhooks.continue_overflow(step, &form, &urls).await)
                .map(build_twiml_response);
        }
        let (reconnection, is_masked) = match segments[..] {
            ["", "twilio", "voice"] => (None, false),
            ["", "twilio", name, call_id, token] => {
                let credentials = twiml::parse_webhook_credentials(call_id, token, &call_sid);
                let reconnection = twiml::Attempt::parse(name)
                    .map(|attempt| attempt.with_dial_status(form.get_field("DialCallStatus")))
                    .zip(credentials);
                (
                    Some(reconnection.ok_or(StatusCode::NOT_FOUND)?),
                    token.starts_with(twiml::MASK_PREFIX),
                )
            }
            _ => return Err(StatusCode::NOT_FOUND),
        };
        if is_masked || self.link.masks_tokens() {
            urls.token_key = call_sid;
        }
        let answer = async {
            match reconnection.clone() {
                None if self.link.is_unavailable() => Err(StatusCode::SERVICE_UNAVAILABLE),
                // Twilio hangs up after a few 503s, and every gateway may be draining.
                Some((attempt, credentials))
                    if self.link.is_draining()
                        && attempt.is_immediate()
                        && !form.has_call_ended() =>
                {
                    Ok(twiml::build_wait(&urls, &credentials, attempt, ""))
                }
                None => webhooks.answer_call(&form, &urls).await,
                Some((attempt, credentials)) => Ok(webhooks
                    .reconnect_call(credentials, &form, &urls, attempt)
                    .await),
            }
        };
        let document = tokio::select! {
            biased;
            () = self.link.wait_until_cut_off() => {
                // Every gateway may be cut off, and Twilio hangs up after a few 503s. A call that
                // has ended needs only its record, which another gateway may be able to write.
                let (attempt, credentials) = (reconnection.as_ref())
                    .filter(|_| !form.has_dial_succeeded())
                    .ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
                let apology = self.webhooks.failover.build_apology(&urls, credentials.call_id);
                twiml::build_wait(&urls, credentials, *attempt, &apology)
            }
            document = answer => document?,
        };
        Ok(build_twiml_response(document))
    }

    fn upgrade_connection(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response<String>, StatusCode> {
        let (head, body) = request.into_parts();
        self.check_signature(&head, &self.urls.list_stream_urls(&head), &[])?;
        let request = Request::from_parts(head, body);
        let permit = self
            .upgrade_permits
            .clone()
            .try_acquire_owned()
            .map_err(|_| {
                self.refusals.record_refusal(
                    "Twilio",
                    "gateway.max_connections streams have not sent start",
                );
                StatusCode::SERVICE_UNAVAILABLE
            })?;
        let response = create_response_with_body(&request, String::new)
            .map_err(|_| StatusCode::BAD_REQUEST)?;
        let (upgrade, webhooks) = (hyper::upgrade::on(request), self.webhooks.clone());
        tokio::spawn(async move {
            let accept = async {
                let _permit = permit;
                TwilioStream::accept(take_socket(upgrade).await?).await
            };
            match timeout(HANDSHAKE_TIMEOUT, accept)
                .await
                .unwrap_or_else(|elapsed| Err(elapsed.into()))
            {
                Ok((stream, start)) => webhooks.serve_stream(stream, start).await,
                Err(error) => tracing::debug!(%error, "media stream did not start"),
            }
        });
        Ok(response)
    }

    fn check_signature(
        &self,
        request: &Parts,
        urls: &[String],
        fields: &[(String, String)],
    ) -> Result<(), StatusCode> {
        let Some(auth_tokens) = &self.auth_tokens else {
            return Ok(());
        };
        let signature = request
            .headers
            .get("x-twilio-signature")
            .ok_or(StatusCode::FORBIDDEN)?;
        let is_valid = auth_tokens.read_tokens().iter().any(|auth_token| {
            (urls.iter()).any(|url| verify_signature(auth_token, url, fields, signature.as_bytes()))
        });
        is_valid.then_some(()).ok_or(StatusCode::FORBIDDEN)
    }
}

/// Takes an upgraded connection out of Tokio, for use on the event loop.
async fn take_socket(upgrade: OnUpgrade) -> anyhow::Result<Socket> {
    let parts = upgrade
        .await?
        .downcast::<Transport>()
        .map_err(|_| anyhow!("unexpected transport type"))?;
    ensure!(
        parts.read_buf.is_empty(),
        "the client sent data before the upgrade response"
    );
    Ok(match parts.io.into_inner() {
        Either::Left(stream) => Socket::new(stream.into_std()?, None),
        Either::Right(stream) => {
            let (stream, session) = stream.into_inner();
            Socket::new(stream.into_std()?, Some(session))
        }
    })
}

fn build_twiml_response(document: String) -> Response<String> {
    let mut response = Response::new(document);
    (response.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static("text/xml"));
    response
}

fn build_status_response(status: StatusCode) -> Response<String> {
    let mut response = Response::new(format!("{status}\n"));
    *response.status_mut() = status;
    response
}
