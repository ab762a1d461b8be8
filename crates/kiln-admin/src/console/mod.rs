//! The console process: the admin API, the web page, and the periodic jobs behind them.

mod api;
mod assets;
mod auth;
mod overview;
mod talk;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderName, HeaderValue, header};
use axum::response::Response;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use kiln_cluster::Cluster;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::overview::{Overview, SAMPLE_INTERVAL};
use crate::monitoring::listener::create_server;
use crate::operators::OperatorTable;
use crate::{Admin, Error, RUNTIME, Webhook};

/// After further failures of a job, this doubles up to the job's interval.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const OPERATOR_INTERVAL: Duration = Duration::from_secs(1);
const WEBHOOK_INTERVAL: Duration = Duration::from_secs(1);
const WATERMARK_INTERVAL: Duration = Duration::from_secs(300);
const INDEX_INTERVAL: Duration = Duration::from_secs(5);
const RETENTION_INTERVAL: Duration = Duration::from_secs(600);
/// Further requests that read calls get 503.
const MAX_CONCURRENT_REQUESTS: usize = 32;
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; media-src blob:; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

/// The console's state.
pub struct Console {
    admin: Admin,
    tools: Box<dyn crate::ToolRunner>,
    overview: Mutex<Overview>,
    /// `None` until it has been read.
    operators: Mutex<Option<OperatorTable>>,
    /// The error of each job whose last run failed.
    job_errors: Mutex<BTreeMap<&'static str, String>>,
    /// When each operator's read of a call last entered the access log.
    recent_reads: Mutex<BTreeMap<(String, kiln_protocol::CallId), std::time::Instant>>,
    request_permits: Arc<Semaphore>,
    browser_calls: talk::BrowserCalls,
}

/// Loads the certificate and its key, if `settings` names them.
pub fn load_tls(settings: &crate::Settings) -> std::io::Result<Option<RustlsConfig>> {
    let (Some(certificate), Some(key)) = (&settings.certificate_file, &settings.key_file) else {
        return Ok(None);
    };
    let result = RUNTIME.block_on(RustlsConfig::from_pem_file(certificate, key));
    result.map(Some).map_err(|error| {
        std::io::Error::other(format!(
            "cannot load {} and {}: {error}",
            certificate.display(),
            key.display()
        ))
    })
}

impl Console {
    /// Creates a console that executes resolved actions with `tools`.
    pub fn new(admin: Admin, tools: impl crate::ToolRunner + 'static) -> Arc<Self> {
        let request_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
        Arc::new(Self {
            admin,
            tools: Box::new(tools),
            overview: Mutex::default(),
            operators: Mutex::default(),
            job_errors: Mutex::default(),
            recent_reads: Mutex::default(),
            request_permits,
            browser_calls: Default::default(),
        })
    }

    /// Starts the threads that sample `cluster`, refresh the index, enforce retention, deliver calls
    /// and export spans. They run until the process exits.
    pub fn spawn_jobs(self: &Arc<Self>, cluster: Cluster) -> Result<(), Error> {
        self.browser_calls
            .cluster
            .get_or_init(|| cluster.access.clone());
        self.spawn_job("overview", SAMPLE_INTERVAL, move |console| {
            let cluster = cluster.to_refreshed().map_err(std::io::Error::other)?;
            let status = cluster.fetch_status().map_err(std::io::Error::other)?;
            console.overview.lock().add_sample(
                cluster.config.compute_rating(),
                &cluster.nodes,
                status,
                std::time::Instant::now(),
            );
            Ok(())
        })?;
        self.spawn_job("index", INDEX_INTERVAL, |console| {
            console.admin.index.cover_archive()
        })?;
        let checked_ids = Mutex::default();
        self.spawn_job("safeguards", INDEX_INTERVAL, move |console| {
            console.admin.reapply_erasures(&mut checked_ids.lock())
        })?;
        let synchronized_day = Mutex::default();
        self.spawn_job("access_log", INDEX_INTERVAL, move |console| {
            (console.admin.restore_guard).synchronize_accesses(&mut synchronized_day.lock())
        })?;
        self.spawn_job("erasure", RETENTION_INTERVAL, |console| {
            console.admin.finish_erasures(kiln_net::read_unix_ms())
        })?;
        self.spawn_job("retention", RETENTION_INTERVAL, |console| {
            console.admin.enforce_retention().map(drop)
        })?;
        if let Some(webhook) = Webhook::new(&self.admin.settings)? {
            self.spawn_job("webhook", WEBHOOK_INTERVAL, move |console| {
                let retry_count = console
                    .admin
                    .deliver_calls(&webhook, kiln_net::read_unix_ms())?;
                console.overview.lock().undelivered_call_count = retry_count;
                Ok(())
            })?;
            self.spawn_job("watermark", WATERMARK_INTERVAL, |console| {
                console
                    .admin
                    .advance_webhook_watermark(kiln_net::read_unix_ms())
            })?;
        }
        if self.admin.settings.traces_url.is_some() {
            let client = reqwest::Client::builder().no_proxy().build()?;
            self.spawn_job("traces", INDEX_INTERVAL, move |console| {
                console.admin.export_traces(&client)
            })?;
        }
        Ok(())
    }

    /// Serves requests on `listener`, with TLS if a certificate is set. Returns only on an error.
    pub fn serve(self: Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        self.spawn_job("operators", OPERATOR_INTERVAL, Self::refresh_operators)?;
        let tls = load_tls(&self.admin.settings)?;
        let service = Router::new()
            .route(
                "/talk/{ticket}",
                axum::routing::get(talk::open_socket).with_state(self.clone()),
            )
            .nest("/api", api::build_router(self))
            .merge(assets::build_router())
            .layer(axum::middleware::map_response(add_security_headers))
            .into_make_service();
        RUNTIME.block_on(async {
            let server = create_server(listener)?;
            match tls {
                Some(config) => {
                    let mut config = (*config.get_inner()).clone();
                    config.alpn_protocols = vec![b"http/1.1".to_vec()];
                    let acceptor = RustlsAcceptor::new(RustlsConfig::from_config(Arc::new(config)));
                    server
                        .map(|limit| acceptor.acceptor(limit))
                        .serve(service)
                        .await
                }
                None => server.serve(service).await,
            }
        })
    }

    fn spawn_job(
        self: &Arc<Self>,
        name: &'static str,
        interval: Duration,
        job: impl Fn(&Self) -> Result<(), Error> + Send + 'static,
    ) -> std::io::Result<()> {
        let console = self.clone();
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            let mut delay = interval;
            loop {
                if let Err(error) = job(&console) {
                    tracing::warn!(job = name, %error, "console job failed and will be retried");
                    let previous_error = console.job_errors.lock().insert(name, error.to_string());
                    delay = interval.min(previous_error.map_or(FIRST_RETRY_DELAY, |_| 2 * delay));
                } else {
                    console.job_errors.lock().remove(name);
                    delay = interval;
                }
                thread::sleep(delay);
            }
        })?;
        Ok(())
    }
}

async fn add_security_headers(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (
            HeaderName::from_static("cross-origin-resource-policy"),
            "same-origin",
        ),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
