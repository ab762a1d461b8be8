//! `X-Twilio-Signature`: HMAC-SHA1 over the URL and the sorted form fields.

use aws_lc_rs::{constant_time, hmac};

/// Computes the `X-Twilio-Signature` of a request to `url` with the form `fields`.
pub fn sign_request(auth_token: &str, url: &str, fields: &[(String, String)]) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, auth_token.as_bytes());
    let mut context = hmac::Context::with_key(&key);
    context.update(url.as_bytes());
    let mut sorted_fields: Vec<_> = fields.iter().collect();
    sorted_fields.sort();
    sorted_fields.dedup();
    for (name, value) in sorted_fields {
        context.update(name.as_bytes());
        context.update(value.as_bytes());
    }
    base64_simd::STANDARD.encode_to_string(context.sign())
}

/// Checks `signature` in constant time. Twilio sometimes signs `url` with a trailing slash,
/// or with the port added or removed.
pub(super) fn verify_signature(
    auth_token: &str,
    url: &str,
    fields: &[(String, String)],
    signature: &[u8],
) -> bool {
    let other_url = toggle_port(url).unwrap_or_else(|| url.to_owned());
    [
        url,
        &format!("{url}/"),
        &other_url,
        &format!("{other_url}/"),
    ]
    .iter()
    .any(|url| {
        constant_time::verify_slices_are_equal(
            sign_request(auth_token, url, fields).as_bytes(),
            signature,
        )
        .is_ok()
    })
}

/// Removes the port from `url`, or adds the scheme's default port if it has none.
fn toggle_port(url: &str) -> Option<String> {
    let uri: hyper::Uri = url.parse().ok()?;
    let scheme = uri.scheme_str()?;
    let port = match (uri.port(), scheme) {
        (Some(_), _) => "",
        (None, "https" | "wss") => ":443",
        (None, _) => ":80",
    };
    Some(format!(
        "{scheme}://{}{port}{}",
        uri.host()?,
        uri.path_and_query()?
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_covers_the_path_but_may_differ_in_the_port() {
        let cases = [
            ("https://a.example/x", "https://a.example:443/x", true),
            ("wss://a.example:7002/x", "wss://a.example/x/", true),
            ("https://a.example/x", "https://a.example/y", false),
        ];
        for (url, signed_url, expected) in cases {
            let signature = sign_request("token", signed_url, &[]);
            assert_eq!(
                verify_signature("token", url, &[], signature.as_bytes()),
                expected,
                "{signed_url}"
            );
        }
    }
}
