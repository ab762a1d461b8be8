//! The TwiML documents that the webhooks return.

use std::time::Duration;

use base64_simd::URL_SAFE_NO_PAD;
use kiln_client::CallCredentials;

use super::urls::PublicUrls;

/// Twilio's connection overrides. Without them, a 5xx or a timeout of one gateway ends the call.
const RETRY_POLICY: &str = "#rc=5&rp=ct,rt,5xx";
/// How long Twilio rings a transfer target.
pub(super) const DIAL_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) const REJECT: &str = r#"<Response><Reject reason="busy"/></Response>"#;
pub(super) const HANG_UP: &str = "<Response><Hangup/></Response>";

/// Connects a stream. When it closes, the redirect brings the credentials to any gateway.
pub(super) fn build_connect(urls: &PublicUrls, credentials: &CallCredentials) -> String {
    format!(
        "<Response><Connect><Stream url=\"{url}\">\
         <Parameter name=\"call_id\" value=\"{call_id}\"/><Parameter name=\"token\" value=\"{token}\"/>\
         </Stream></Connect><Redirect>{redirect}</Redirect></Response>",
        url = escape_xml(&urls.stream_url),
        redirect = build_action(urls, "reconnect", credentials),
        call_id = credentials.call_id,
        token = URL_SAFE_NO_PAD.encode_to_string(&credentials.resume_token),
    )
}

/// Dials `number`, and reports the outcome to a path that names the call's record.
pub(super) fn build_dial(urls: &PublicUrls, number: &str, credentials: &CallCredentials) -> String {
    let call_id = credentials.call_id;
    let noun = if number.starts_with("sip:") {
        let separator = if number.contains('?') { '&' } else { '?' };
        format!(
            "<Sip>{}</Sip>",
            escape_xml(&format!("{number}{separator}X-Kiln-Call-Id={call_id}"))
        )
    } else {
        format!("<Number>{}</Number>", escape_xml(number))
    };
    format!(
        "<Response><Dial timeout=\"{}\" action=\"{}\">{noun}</Dial></Response>",
        DIAL_TIMEOUT.as_secs(),
        build_action(urls, "transferred", credentials),
    )
}

/// Builds the escaped URL of the webhook `name` for a call.
fn build_action(urls: &PublicUrls, name: &str, credentials: &CallCredentials) -> String {
    let token = URL_SAFE_NO_PAD.encode_to_string(&credentials.resume_token);
    escape_xml(&format!(
        "{}/twilio/{name}/{}/{token}{RETRY_POLICY}",
        urls.path_prefix, credentials.call_id
    ))
}

pub(super) fn parse_credentials(call_id: &str, token: &str) -> Option<CallCredentials> {
    Some(CallCredentials {
        call_id: call_id.parse().ok()?,
        resume_token: URL_SAFE_NO_PAD.decode_to_vec(token).ok()?.into(),
    })
}

fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;")
        .replace('<', "&lt;")
        .replace('>', "&gt;")
        .replace('"', "&quot;")
}
