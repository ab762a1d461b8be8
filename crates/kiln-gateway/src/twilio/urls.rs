//! The URLs at which Twilio reaches this gateway, possibly through a reverse proxy.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hyper::header::HOST;
use hyper::http::request::Parts;
use kiln_protocol::node::Member;

use crate::TwilioSettings;

const GATEWAY_PLACEHOLDER: &str = "{gateway}";

#[derive(Clone)]
pub(super) struct UrlSettings {
    scheme: &'static str,
    /// The scheme and host of `public_url`.
    origin: Option<String>,
    /// The path of `public_url`, without a final slash.
    path_prefix: String,
    stream_template: Option<String>,
    gateway_addresses: BTreeMap<String, String>,
    member: Member,
    listen_address: SocketAddr,
}

/// What TwiML needs to lead Twilio back to the cluster.
#[derive(Clone)]
pub(super) struct PublicUrls {
    /// What precedes `/twilio` in the URL of a webhook.
    pub webhook_prefix: String,
    pub stream_url: String,
    /// The `CallSid` that masks the resume token in a webhook's URL. If it is empty, the token is plain.
    pub token_key: String,
}

impl UrlSettings {
    pub fn new(settings: &TwilioSettings, member: &Member, listen_address: SocketAddr) -> Self {
        let public_url = settings
            .public_url
            .as_deref()
            .unwrap_or_default()
            .trim_end_matches('/');
        let path_index = public_url.match_indices('/').nth(2);
        let (origin, path_prefix) =
            public_url.split_at(path_index.map_or(public_url.len(), |(index, _)| index));
        Self {
            scheme: if settings.tls.is_some() {
                "https"
            } else {
                "http"
            },
            origin: settings.public_url.is_some().then(|| origin.to_owned()),
            path_prefix: path_prefix.to_owned(),
            stream_template: settings.stream_url.clone(),
            gateway_addresses: settings.gateway_addresses.clone(),
            member: member.clone(),
            listen_address,
        }
    }

    /// Returns `path` from `/twilio` on. A reverse proxy may or may not have removed the prefix.
    pub fn strip_prefix<'a>(&self, path: &'a str) -> &'a str {
        (path.strip_prefix(&self.path_prefix))
            .filter(|path| path.starts_with("/twilio/"))
            .unwrap_or(path)
    }

    /// Returns the URL that Twilio requested and signed for a webhook.
    pub fn build_webhook_url(&self, request: &Parts) -> Option<String> {
        let path = self.strip_prefix(request.uri.path_and_query()?.as_str());
        Some(format!(
            "{}{}{path}",
            self.get_origin(request)?,
            self.path_prefix
        ))
    }

    pub fn build_public_urls(&self, request: &Parts) -> Option<PublicUrls> {
        Some(PublicUrls {
            webhook_prefix: self.path_prefix.clone(),
            stream_url: self.build_stream_url(&self.get_origin(request)?, &self.member),
            token_key: String::new(),
        })
    }

    /// Builds the URLs for TwiML that no webhook returned, so that it has no base URL.
    pub fn build_absolute_urls(&self) -> PublicUrls {
        let origin = (self.origin.clone())
            .unwrap_or_else(|| format!("{}://{}", self.scheme, self.listen_address));
        PublicUrls {
            webhook_prefix: format!("{origin}{}", self.path_prefix),
            stream_url: self.build_stream_url(&origin, &self.member),
            token_key: String::new(),
        }
    }

    pub fn build_peer_stream_url(&self, peer: &Member) -> Option<String> {
        let origin = match self.stream_template {
            Some(_) => String::new(),
            None => format!(
                "{}://{}",
                self.scheme,
                self.gateway_addresses.get(&peer.name)?
            ),
        };
        Some(self.build_stream_url(&origin, peer))
    }

    fn build_stream_url(&self, origin: &str, gateway: &Member) -> String {
        match &self.stream_template {
            Some(template) => template.replace(GATEWAY_PLACEHOLDER, &gateway.name),
            None => format!(
                "{}{}/twilio/stream",
                origin.replacen("http", "ws", 1),
                self.path_prefix
            ),
        }
    }

    /// Returns the URLs that Twilio may have signed for a stream: this gateway's, and that of any
    /// gateway that the request's host or path names.
    pub fn list_stream_urls(&self, request: &Parts) -> Vec<String> {
        const MAX_NAME_COUNT: usize = 8;
        let mut urls = Vec::from_iter(self.build_public_urls(request).map(|urls| urls.stream_url));
        if let Some(template) = &self.stream_template
            && let Some((prefix, suffix)) = template
                .split('/')
                .find_map(|part| part.split_once(GATEWAY_PLACEHOLDER))
        {
            let headers = ["host", "x-forwarded-host", "x-forwarded-prefix"].into_iter();
            let names = (headers.filter_map(|name| request.headers.get(name)?.to_str().ok()))
                .chain([request.uri.path()])
                .flat_map(|text| text.split('/'))
                .filter_map(|part| part.strip_prefix(prefix)?.strip_suffix(suffix))
                .filter(|name| !name.is_empty());
            urls.extend(
                names
                    .take(MAX_NAME_COUNT)
                    .map(|name| template.replace(GATEWAY_PLACEHOLDER, name)),
            );
        }
        urls
    }

    fn get_origin(&self, request: &Parts) -> Option<String> {
        (self.origin.clone()).or_else(|| {
            Some(format!(
                "{}://{}",
                self.scheme,
                request.headers.get(HOST)?.to_str().ok()?
            ))
        })
    }
}
