//! Splits a TCP or TLS stream into SIP messages.
//!
//! rsipstack's own codec overflows on a very large `Content-Length`.

use anyhow::{Context, ensure};
use rsipstack::sip::SipMessage;
use rsipstack::sip::prelude::*;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const MAX_MESSAGE_BYTES: u64 = 32 * 1024;

/// Reads one message, or `None` for a keep-alive (RFC 5626, section 3.5.1).
pub(super) async fn read_message(
    reader: impl AsyncBufRead + Unpin,
) -> anyhow::Result<Option<SipMessage>> {
    let mut reader = reader.take(MAX_MESSAGE_BYTES);
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        ensure!(
            reader.read_until(b'\n', &mut head).await? > 0,
            "the stream ended, or the header is over {MAX_MESSAGE_BYTES} bytes"
        );
    }
    if head.trim_ascii_start().is_empty() {
        return Ok(None);
    }
    let mut message = SipMessage::try_from(head.trim_ascii_start())?;
    let body_length: u64 = message
        .header_value("Content-Length")
        .context("Content-Length is missing")?
        .parse()?;
    ensure!(
        body_length <= reader.limit(),
        "the message is over {MAX_MESSAGE_BYTES} bytes"
    );
    let body = match &mut message {
        SipMessage::Request(request) => &mut request.body,
        SipMessage::Response(response) => &mut response.body,
    };
    body.resize(body_length as usize, 0);
    reader.read_exact(body).await?;
    Ok(Some(message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stream_is_split_at_keep_alives_and_content_lengths() {
        let mut stream = &b"\r\n\r\n\r\nBYE sip:a@b SIP/2.0\r\nl: 2\r\n\r\nhi\
                            BYE sip:a@b SIP/2.0\r\nContent-Length: 18446744073709551615\r\n\r\n"[..];
        assert_eq!(read_message(&mut stream).await.unwrap(), None);
        assert!(
            matches!(read_message(&mut stream).await, Ok(Some(SipMessage::Request(request))) if request.body == b"hi")
        );
        assert!(
            read_message(&mut stream)
                .await
                .unwrap_err()
                .to_string()
                .contains("is over")
        );
    }
}
