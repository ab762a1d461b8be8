//! Posts Twilio's voice webhook on a side thread and interprets the TwiML.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use kiln_protocol::CallId;

use crate::transport::{CallKey, TwilioCredentials};

pub(super) const SIGNATURE_HEADER: &str = "x-twilio-signature";
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// The first verb of a TwiML document that decides the call's fate.
#[derive(Debug)]
pub(super) enum Instruction {
    Connect(StreamTarget),
    /// `Reject`, `Hangup` or `Dial`.
    End(String),
}

#[derive(Debug)]
pub(super) struct StreamTarget {
    pub url: String,
    pub parameters: BTreeMap<String, String>,
    pub call_id: CallId,
    /// The path to post when the stream ends.
    pub redirect_path: String,
}

pub(super) struct WebhookClient {
    runtime: tokio::runtime::Runtime,
    client: reqwest::Client,
    key: Option<hmac::Key>,
    public_url: Option<String>,
    waker: Arc<mio::Waker>,
    sender: mpsc::Sender<(CallKey, Result<Instruction>)>,
    /// Holds at most one response per call.
    pub responses: mpsc::Receiver<(CallKey, Result<Instruction>)>,
}

impl WebhookClient {
    pub fn new(credentials: Option<&TwilioCredentials>, waker: mio::Waker) -> Result<Self> {
        let (sender, responses) = mpsc::channel();
        Ok(Self {
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("webhook")
                .enable_all()
                .build()?,
            client: reqwest::Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .timeout(REQUEST_TIMEOUT)
                .pool_max_idle_per_host(8)
                .build()?,
            key: credentials.map(|credentials| {
                hmac::Key::new(
                    hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
                    credentials.auth_token.as_bytes(),
                )
            }),
            public_url: credentials.and_then(|credentials| credentials.public_url.clone()),
            waker: Arc::new(waker),
            sender,
            responses,
        })
    }

    /// Returns the signature of a request to `url`. `form` must be sorted by name.
    pub fn sign_request(&self, url: &str, form: &[(&str, &str)]) -> Option<String> {
        let text = form
            .iter()
            .fold(url.to_owned(), |text, (name, value)| text + name + value);
        Some(BASE64_STANDARD.encode(hmac::sign(self.key.as_ref()?, text.as_bytes())))
    }

    /// Starts a request, whose result arrives in `responses`.
    pub fn post_webhook(
        &self,
        call: CallKey,
        gateway: SocketAddr,
        path: &str,
        call_sid: &str,
        caller_number: &str,
    ) {
        let form = [("CallSid", call_sid), ("From", caller_number)];
        let url = format!("http://{gateway}{path}");
        let signed_url = self
            .public_url
            .as_ref()
            .map_or_else(|| url.clone(), |base_url| format!("{base_url}{path}"));
        let mut request = self.client.post(url).form(&form);
        if let Some(signature) = self.sign_request(&signed_url, &form) {
            request = request.header(SIGNATURE_HEADER, signature);
        }
        let (sender, waker) = (self.sender.clone(), Arc::clone(&self.waker));
        self.runtime.spawn(async move {
            let result =
                async { parse_twiml(&request.send().await?.error_for_status()?.text().await?) }
                    .await;
            // Both fail only after the transport is dropped.
            let _ = sender.send((call, result));
            let _ = waker.wake();
        });
    }
}

fn parse_twiml(text: &str) -> Result<Instruction> {
    let document = roxmltree::Document::parse(text)?;
    let find_element = |name: &str| document.descendants().find(|node| node.has_tag_name(name));
    let Some(stream) = find_element("Stream") else {
        match ["Reject", "Dial", "Hangup"]
            .into_iter()
            .find(|verb| find_element(verb).is_some())
        {
            Some(verb) => return Ok(Instruction::End(verb.to_owned())),
            None => bail!("TwiML has no Stream, Reject, Dial or Hangup element"),
        }
    };
    let parameters: BTreeMap<_, _> = stream
        .children()
        .filter_map(|node| {
            Some((
                node.attribute("name")?.to_owned(),
                node.attribute("value")?.to_owned(),
            ))
        })
        .collect();
    let redirect = find_element("Redirect")
        .and_then(|node| node.text())
        .context("TwiML has no Redirect")?;
    Ok(Instruction::Connect(StreamTarget {
        url: stream
            .attribute("url")
            .context("Stream has no url")?
            .to_owned(),
        call_id: parameters
            .get("call_id")
            .context("Stream has no call_id parameter")?
            .parse()?,
        redirect_path: redirect
            .trim()
            .parse::<tungstenite::http::Uri>()?
            .path()
            .to_owned(),
        parameters,
    }))
}
