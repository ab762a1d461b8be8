//! Reads SIP messages from datagrams and from a TCP or TLS stream.
//!
//! rsipstack's own codec overflows on a very large `Content-Length`.

use anyhow::{Context, ensure};
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, SipMessage};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

use super::build_header;

pub(super) const MAX_MESSAGE_BYTES: u64 = 32 * 1024;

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
    let mut message = parse_head(&head)?;
    let body_length: u64 = message
        .header_value("Content-Length")
        .context("Content-Length is missing")?
        .parse()?;
    ensure!(
        body_length <= reader.limit(),
        "the message is over {MAX_MESSAGE_BYTES} bytes"
    );
    let body = get_body(&mut message);
    body.resize(body_length as usize, 0);
    reader.read_exact(body).await?;
    Ok(Some(message))
}

/// Without `Content-Length`, the body is the rest of the datagram (RFC 3261, section 18.3).
pub(super) fn parse_datagram(datagram: &[u8]) -> anyhow::Result<SipMessage> {
    let datagram = datagram.trim_ascii_start();
    let separator_index = datagram.windows(4).position(|bytes| bytes == b"\r\n\r\n");
    let (head, mut body) = datagram.split_at(separator_index.context("the header has no end")? + 4);
    let mut message = parse_head(head)?;
    if let Some(length) = message.header_value("Content-Length") {
        body = &body[..body.len().min(length.parse()?)];
    }
    *get_body(&mut message) = body.to_vec();
    Ok(message)
}

/// A byte that is not UTF-8 is read as Latin-1, which carriers use in display names.
fn parse_head(head: &[u8]) -> anyhow::Result<SipMessage> {
    let mut text = String::with_capacity(head.len());
    for chunk in head.trim_ascii_start().utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().iter().copied().map(char::from));
    }
    let mut message = SipMessage::try_from(text.as_bytes())?;
    for header in message.headers_mut().iter_mut() {
        if matches!(header, Header::From(_) | Header::To(_) | Header::Via(_))
            && let Some(value) = remove_parameter_spaces(header.value())
        {
            *header = build_header(header.name(), value);
        }
    }
    Ok(message)
}

/// RFC 3261 allows white space around a parameter's `;` and `=`, which rsipstack does not parse.
/// Returns `None` if `value` has none.
fn remove_parameter_spaces(value: &str) -> Option<String> {
    let (head, parameters) = value.split_at(value.rfind('>').unwrap_or(0));
    let parts = parameters
        .split(';')
        .map(|part| Vec::from_iter(part.split('=').map(str::trim)).join("="));
    let trimmed = Vec::from_iter(parts).join(";");
    (trimmed != parameters).then(|| format!("{head}{trimmed}"))
}

fn get_body(message: &mut SipMessage) -> &mut Vec<u8> {
    match message {
        SipMessage::Request(request) => &mut request.body,
        SipMessage::Response(response) => &mut response.body,
    }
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
