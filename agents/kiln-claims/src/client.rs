//! An HTTP client of the claims system.

use std::time::Duration;

use reqwest::{Method, RequestBuilder, Url, header};

use crate::api::{
    CALL_ID_HEADER, IDEMPOTENCY_KEY_HEADER, LatencyFault, LedgerEntry, LedgerFilter, LedgerPage,
    Request, Response,
};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a request to the claims system has no response.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The base URL is malformed.
    #[error("url: expected an http or https URL, found {0:?}")]
    InvalidUrl(String),
    /// The connection failed or timed out, or an administrative request was refused.
    #[error("claims request failed")]
    Http(#[from] reqwest::Error),
}

/// A connection pool to the claims system.
#[derive(Clone)]
pub struct ClaimsClient {
    http: reqwest::Client,
    base_url: String,
    token: Option<String>,
}

impl ClaimsClient {
    /// Creates a client of the server at `base_url`, such as `http://127.0.0.1:7800`.
    pub fn new(base_url: &str, token: Option<String>) -> Result<Self, ClientError> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none());
        let builder = match Url::parse(base_url).as_ref().map(Url::scheme) {
            Ok("https") => builder,
            // Plain HTTP must not require, or spend memory on, the system's root certificates.
            Ok("http") => builder.tls_certs_only([]),
            _ => return Err(ClientError::InvalidUrl(base_url.to_owned())),
        };
        Ok(Self {
            http: builder.build()?,
            base_url: base_url.trim_end_matches('/').to_owned(),
            token,
        })
    }

    /// Sends `request` once.
    pub async fn send_request(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, reqwest::Error> {
        Ok(self.fetch_response(request, timeout).await?.0)
    }

    /// Sends `request` once, and also returns the delay in the response's `Retry-After` header.
    pub(crate) async fn fetch_response(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<(Response, Option<Duration>), reqwest::Error> {
        let response = self
            .build_request(Method::POST, request.operation.path(), timeout)
            .header(header::CONTENT_TYPE, "application/json")
            .header(
                IDEMPOTENCY_KEY_HEADER,
                format!("\"{}\"", request.idempotency_key),
            )
            .header(CALL_ID_HEADER, &request.call_id)
            .body(request.body.clone())
            .send()
            .await?;
        let retry_delay = (response.headers().get(header::RETRY_AFTER))
            .and_then(|value| kiln_endpoint::parse_retry_after(value.to_str().ok()?));
        let response = Response {
            status: response.status().as_u16(),
            body: response.text().await?,
        };
        Ok((response, retry_delay))
    }

    /// Reads the stand-in server's whole ledger.
    pub async fn read_ledger(&self) -> Result<Vec<LedgerEntry>, ClientError> {
        read_pages(|offset| {
            self.build_request(
                Method::GET,
                &format!("/v1/ledger?offset={offset}"),
                ADMIN_TIMEOUT,
            )
        })
        .await
    }

    /// Reads the entries of the stand-in server's ledger that match `filter`, in order.
    pub async fn search_ledger(
        &self,
        filter: &LedgerFilter,
    ) -> Result<Vec<LedgerEntry>, ClientError> {
        read_pages(|offset| {
            let path = format!("/v1/ledger/search?offset={offset}");
            self.build_request(Method::POST, &path, ADMIN_TIMEOUT)
                .json(filter)
        })
        .await
    }

    /// Makes the stand-in server add `added_latency_ms` to each request. Zero ends the fault.
    pub async fn set_added_latency(&self, added_latency_ms: u32) -> Result<(), ClientError> {
        let request = self.build_request(Method::PUT, "/faults/latency", ADMIN_TIMEOUT);
        request
            .json(&LatencyFault { added_latency_ms })
            .send()
            .await?
            .error_for_status()?;
        Ok(())
    }

    fn build_request(&self, method: Method, path: &str, timeout: Duration) -> RequestBuilder {
        let request = self
            .http
            .request(method, format!("{}{path}", self.base_url))
            .timeout(timeout);
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}

/// Reads ledger pages until an empty one. `build_request` takes a page's offset.
async fn read_pages(
    build_request: impl Fn(u64) -> RequestBuilder,
) -> Result<Vec<LedgerEntry>, ClientError> {
    let (mut entries, mut offset) = (Vec::new(), 0);
    loop {
        let response = build_request(offset).send().await?.error_for_status()?;
        let page: LedgerPage = response.json().await?;
        if page.entries.is_empty() {
            return Ok(entries);
        }
        entries.extend(page.entries);
        offset = page.next_offset;
    }
}
