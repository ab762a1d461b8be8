//! Identifies the operator behind a request.

use std::time::{Duration, Instant};

use axum::http::{HeaderMap, Method, header};
use kiln_protocol::CallId;
use serde::Serialize;

use super::Console;
use crate::operators::{SHARED_TOKEN_NAME, hash_token};
use crate::settings::{get_bearer_token, has_bearer_token};
use crate::{AccessKind, Error, Role};

const READ_ENTRY_DURATION: Duration = Duration::from_secs(600);

/// An authenticated operator.
#[derive(Clone, Serialize)]
pub(super) struct Session {
    pub name: String,
    pub role: Role,
}

impl Session {
    /// Returns the name for an audit record. Only the shared token can add a `claimed_name`.
    pub fn build_audit_name(&self, claimed_name: &str) -> String {
        match claimed_name.trim() {
            _ if self.name != SHARED_TOKEN_NAME => self.name.clone(),
            "" => String::new(),
            name => format!("{name} ({SHARED_TOKEN_NAME})"),
        }
    }
}

impl Console {
    pub(super) fn authenticate_request(
        &self,
        method: &Method,
        headers: &HeaderMap,
    ) -> Result<Session, Error> {
        let settings = &self.admin.settings;
        let token = get_bearer_token(headers).ok_or(Error::Unauthorized)?;
        if has_bearer_token(headers, settings.token.as_ref()) {
            return Ok(Session {
                name: SHARED_TOKEN_NAME.to_owned(),
                role: Role::Administrator,
            });
        }
        let operators = self.operators.lock();
        let operators = operators.as_ref().ok_or_else(|| {
            std::io::Error::other("the operators have not been read from the archive yet")
        })?;
        let operator = if has_bearer_token(headers, settings.proxy_token.as_ref()) {
            let name = read_proxy_user(method, headers, &settings.proxy_user_header)?;
            (operators
                .values()
                .find(|operator| operator.name.eq_ignore_ascii_case(name)))
            .ok_or_else(|| Error::Forbidden(format!("{name:?} is not an operator")))?
        } else {
            operators
                .get(&hash_token(token))
                .ok_or(Error::Unauthorized)?
        };
        Ok(Session {
            name: operator.name.clone(),
            role: operator.role,
        })
    }

    /// Logs that `session` reads a transcript. A page that follows a live call asks every second, so one
    /// entry covers [`READ_ENTRY_DURATION`].
    pub(super) fn record_read(&self, session: &Session, call_id: CallId) -> Result<(), Error> {
        let key = (session.name.clone(), call_id);
        let mut recent_reads = self.recent_reads.lock();
        recent_reads.retain(|_, time| time.elapsed() < READ_ENTRY_DURATION);
        if !recent_reads.contains_key(&key) {
            drop(recent_reads);
            self.admin
                .record_access(&session.name, AccessKind::Read, call_id)?;
            self.recent_reads.lock().insert(key, Instant::now());
        }
        Ok(())
    }

    /// While the archive is unreachable, the last table stays in use, so the overview stays readable.
    pub(super) fn refresh_operators(&self) -> Result<(), Error> {
        let known = self.operators.lock().clone();
        if known.is_none() {
            self.admin.reapply_decisions()?;
        }
        let table = self.admin.read_operators(&known.unwrap_or_default())?;
        *self.operators.lock() = Some(table);
        Ok(())
    }
}

fn read_proxy_user<'a>(
    method: &Method,
    headers: &'a HeaderMap,
    header_name: &str,
) -> Result<&'a str, Error> {
    // A proxy authenticates by cookie, which a form on another site also sends. No form has this type.
    let is_json = (headers.get(header::CONTENT_TYPE))
        .is_some_and(|value| value.as_bytes().starts_with(b"application/json"));
    if method != Method::GET && !is_json {
        return Err(Error::Forbidden(
            "expected the content type application/json".to_owned(),
        ));
    }
    match Vec::from_iter(
        headers
            .get_all(header_name)
            .iter()
            .map(|value| value.to_str().ok()),
    )[..]
    {
        [Some(name)] => Ok(name),
        _ => Err(Error::Forbidden(format!(
            "expected one `{header_name}` header from the proxy"
        ))),
    }
}
