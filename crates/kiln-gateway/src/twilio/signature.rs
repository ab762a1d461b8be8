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

/// Checks `signature` in constant time. Twilio sometimes signs `url` with a trailing slash.
pub(super) fn verify_signature(
    auth_token: &str,
    url: &str,
    fields: &[(String, String)],
    signature: &[u8],
) -> bool {
    [url, &format!("{url}/")].iter().any(|url| {
        constant_time::verify_slices_are_equal(
            sign_request(auth_token, url, fields).as_bytes(),
            signature,
        )
        .is_ok()
    })
}
