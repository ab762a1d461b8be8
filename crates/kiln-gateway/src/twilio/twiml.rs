//! The TwiML documents that the webhooks return.

use std::time::Duration;

use aws_lc_rs::hmac;
use base64_simd::URL_SAFE_NO_PAD;
use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use kiln_protocol::ingest::TransferFailed;
use kiln_protocol::record::TransferFailureCause;

use super::urls::PublicUrls;
use crate::APOLOGY_TEXT;

/// Twilio's connection overrides. Without them, a 5xx or a timeout of one gateway ends the call.
const RETRY_POLICY: &str = "#rc=5&rp=ct,rt,5xx&ct=1000&rt=5000";
const IMMEDIATE_WAIT_COUNT: u32 = 3;
/// Each later redirect counts for a second, and together they outlast the longest survivable outage.
const MAX_WAIT_COUNT: u32 = IMMEDIATE_WAIT_COUNT + 12;
/// The webhook that gets a dial's outcome.
const DIAL_ACTION: &str = "transferred";
/// Starts the names of the redirects that follow a failed dial.
const AFTER_DIAL_PREFIX: &str = "returned-";
/// Starts a masked token, which base64 never does.
pub(super) const MASK_PREFIX: &str = "m.";
/// How long Twilio rings `transfer_to`.
pub(super) const DIAL_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) const REJECT: &str = r#"<Response><Reject reason="busy"/></Response>"#;
pub(super) const HANG_UP: &str = "<Response><Hangup/></Response>";

pub(super) const COPY_ROLE: &str = "copy";
/// A verb that slows a loop of streams that fail at once.
pub(super) const PAUSE: &str = r#"<Pause length="1"/>"#;

/// Connects a stream after `first_verbs`. When it closes, the redirect brings the credentials to any gateway.
pub(super) fn build_connect(
    first_verbs: &str,
    urls: &PublicUrls,
    credentials: &CallCredentials,
) -> String {
    format!(
        "<Response>{first_verbs}<Connect>{}</Connect><Redirect>{}</Redirect></Response>",
        build_stream(&urls.stream_url, "", &list_parameters(credentials)),
        build_action(urls, "reconnect", credentials)
    )
}

/// Builds the verb that starts a redundant stream, which outlives the document.
pub(super) fn build_copy_verb(url: &str, credentials: &CallCredentials) -> String {
    let attributes = r#" name="kiln-copy" track="inbound_track""#;
    format!(
        "<Start>{}</Start>",
        build_stream(url, attributes, &list_copy_parameters(credentials))
    )
}

pub(super) fn list_copy_parameters(credentials: &CallCredentials) -> [(&'static str, String); 3] {
    let [call_id, token] = list_parameters(credentials);
    [call_id, token, ("role", COPY_ROLE.to_owned())]
}

fn list_parameters(credentials: &CallCredentials) -> [(&'static str, String); 2] {
    [
        ("call_id", credentials.call_id.to_string()),
        (
            "token",
            URL_SAFE_NO_PAD.encode_to_string(&credentials.resume_token),
        ),
    ]
}

fn build_stream(url: &str, attributes: &str, parameters: &[(&str, String)]) -> String {
    let parameters = String::from_iter(
        parameters
            .iter()
            .map(|(name, value)| format!(r#"<Parameter name="{name}" value="{value}"/>"#)),
    );
    format!(
        r#"<Stream url="{}"{attributes}>{parameters}</Stream>"#,
        escape_xml(url)
    )
}

/// What the name of a webhook says about the attempt to reconnect a call.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    /// A dial has ended with this failure, if any, and the log may not have that.
    pub dial_failure: Option<TransferFailed>,
    /// The immediate redirects so far, plus the seconds that the later ones have waited.
    wait_count: u32,
}

impl Attempt {
    /// A name that follows the dial of a desk starts with `ATTEMPT.CAUSE.`, as in `2.0.transferred`.
    pub fn parse(name: &str) -> Option<Self> {
        let (failure, name) = match name.split('.').collect::<Vec<_>>()[..] {
            [attempt, cause, name] => {
                let (attempt, cause) = (Some(attempt.parse().ok()?), Some(cause.parse().ok()?));
                (TransferFailed { attempt, cause }, name)
            }
            _ => (TransferFailed::default(), name),
        };
        let (follows_dial, name) = match name.strip_prefix(AFTER_DIAL_PREFIX) {
            Some(name) => (true, name),
            None => (name == DIAL_ACTION, name),
        };
        let wait_count = match name {
            "reconnect" | "retry" | DIAL_ACTION => 0,
            _ => name.strip_prefix("wait")?.parse().ok()?,
        };
        Some(Self {
            dial_failure: follows_dial.then_some(failure),
            wait_count,
        })
    }

    /// Applies `DialCallStatus`, which only the first webhook after a dial has.
    pub fn with_dial_status(mut self, status: Option<&str>) -> Self {
        if let (Some(failure), Some("no-answer")) = (&mut self.dial_failure, status) {
            failure.set_cause(TransferFailureCause::NoAnswer);
        }
        self
    }

    /// Returns whether [`build_wait`] passes the redirect on without a pause.
    pub fn is_immediate(self) -> bool {
        self.wait_count < IMMEDIATE_WAIT_COUNT
    }

    /// Returns the name of the webhook for the next attempt.
    fn build_next_name(self, wait_count: u32) -> String {
        let prefix = (self.dial_failure).map(|failure| format_failure(failure) + AFTER_DIAL_PREFIX);
        format!("{}wait{wait_count}", prefix.unwrap_or_default())
    }
}

/// Returns the start of a webhook's name. It is empty for `transfer_to`, which earlier releases dial too.
fn format_failure(failure: TransferFailed) -> String {
    let cause = failure.cause.unwrap_or_default();
    (failure.attempt).map_or_else(String::new, |attempt| format!("{attempt}.{cause}."))
}

/// Tries again after `wait_duration` without a controller, or finally apologizes.
pub(super) fn build_retry(
    urls: &PublicUrls,
    credentials: &CallCredentials,
    attempt: Attempt,
    wait_duration: Duration,
    apology: &str,
) -> String {
    let wait_count = (attempt.wait_count.max(IMMEDIATE_WAIT_COUNT))
        .saturating_add(wait_duration.as_secs() as u32);
    if wait_count >= MAX_WAIT_COUNT {
        return apology.to_owned();
    }
    format!(
        "<Response><Redirect>{}</Redirect></Response>",
        build_action(urls, &attempt.build_next_name(wait_count), credentials)
    )
}

/// Passes a redirect on: at once while another gateway is likely to work, then once a second, and
/// finally to the apology.
pub(super) fn build_wait(
    urls: &PublicUrls,
    credentials: &CallCredentials,
    attempt: Attempt,
    apology: &str,
) -> String {
    let pause = match attempt.wait_count {
        ..IMMEDIATE_WAIT_COUNT => "",
        IMMEDIATE_WAIT_COUNT..MAX_WAIT_COUNT => PAUSE,
        _ => return apology.to_owned(),
    };
    let name = attempt.build_next_name(attempt.wait_count + 1);
    let action = build_action(urls, &name, credentials);
    format!("<Response>{pause}<Redirect>{action}</Redirect></Response>")
}

/// Says the apology, runs `rescue_verbs` and hangs up. Nothing leads back to the same call.
pub(super) fn build_apology(rescue_verbs: &str) -> String {
    format!("<Response><Say>{APOLOGY_TEXT}</Say>{rescue_verbs}<Hangup/></Response>")
}

/// Builds the verb that dials `number` without reporting the outcome.
pub(super) fn build_final_dial(number: &str, call_id: Option<CallId>) -> String {
    format!("<Dial>{}</Dial>", build_dial_noun(number, call_id))
}

/// Dials `number` for `timeout`, and reports the outcome to a path that names the call's record and `attempt`.
pub(super) fn build_dial(
    urls: &PublicUrls,
    number: &str,
    timeout: Duration,
    attempt: Option<u32>,
    credentials: &CallCredentials,
) -> String {
    let name = format_failure(TransferFailed {
        attempt,
        cause: None,
    }) + DIAL_ACTION;
    format!(
        r#"<Response><Dial timeout="{}" action="{}">{}</Dial></Response>"#,
        timeout.as_secs(),
        build_action(urls, &name, credentials),
        build_dial_noun(number, Some(credentials.call_id))
    )
}

fn build_dial_noun(number: &str, call_id: Option<CallId>) -> String {
    if !number.starts_with("sip") {
        return format!("<Number>{}</Number>", escape_xml(number));
    }
    let separator = if number.contains('?') { '&' } else { '?' };
    let header = call_id.map(|call_id| format!("{separator}X-Kiln-Call-Id={call_id}"));
    format!(
        "<Sip>{}</Sip>",
        escape_xml(&(number.to_owned() + &header.unwrap_or_default()))
    )
}

/// Builds the escaped URL of the webhook `name` for a call.
fn build_action(urls: &PublicUrls, name: &str, credentials: &CallCredentials) -> String {
    let token = match urls.token_key.as_str() {
        "" => URL_SAFE_NO_PAD.encode_to_string(&credentials.resume_token),
        key => {
            MASK_PREFIX.to_owned()
                + &URL_SAFE_NO_PAD.encode_to_string(toggle_mask(credentials, key))
        }
    };
    escape_xml(&format!(
        "{}/twilio/{name}/{}/{token}{RETRY_POLICY}",
        urls.webhook_prefix, credentials.call_id
    ))
}

/// Masks or unmasks a resume token. Access logs lack `call_sid`, because it is in a request's body.
fn toggle_mask(credentials: &CallCredentials, call_sid: &str) -> Vec<u8> {
    let key = hmac::Key::new(hmac::HMAC_SHA256, call_sid.as_bytes());
    let mask = hmac::sign(&key, credentials.call_id.to_string().as_bytes());
    std::iter::zip(&credentials.resume_token, mask.as_ref())
        .map(|(byte, mask_byte)| byte ^ mask_byte)
        .collect()
}

/// Parses the last two segments of a webhook's path.
pub(super) fn parse_webhook_credentials(
    call_id: &str,
    token: &str,
    call_sid: &str,
) -> Option<CallCredentials> {
    let Some(masked_token) = token.strip_prefix(MASK_PREFIX) else {
        return parse_credentials(call_id, token);
    };
    let mut credentials = parse_credentials(call_id, masked_token)?;
    credentials.resume_token = toggle_mask(&credentials, call_sid).into();
    Some(credentials)
}

pub(super) fn parse_credentials(call_id: &str, token: &str) -> Option<CallCredentials> {
    // A controller accepts an empty token for a SIPREC copy, which only an allowed network can send.
    (!token.is_empty()).then_some(CallCredentials {
        call_id: call_id.parse().ok()?,
        resume_token: URL_SAFE_NO_PAD.decode_to_vec(token).ok()?.into(),
    })
}

pub(super) fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
        .replace('"', "&quot;")
}
