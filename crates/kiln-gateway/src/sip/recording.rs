//! Reads a SIPREC INVITE (RFC 7866) and its metadata (RFC 7865).

use kiln_protocol::CallId;
use roxmltree::{Document, Node};
use rsipstack::sip::Request;
use rsipstack::sip::prelude::*;

use super::CALL_ID_HEADER;
use super::sdp::extract_body_part;

/// What a recording session copies.
#[derive(Debug, PartialEq)]
pub(super) struct RecordedCall {
    pub call_id: CallId,
    /// The `label` of the caller's stream. Without metadata, that is the first stream.
    pub caller_label: Option<String>,
}

pub(super) fn is_recording_invite(invite: &Request) -> bool {
    invite.header_contains_token("Require", "siprec")
        || invite
            .header_value("Contact")
            .is_some_and(|contact| contact.contains("+sip.src"))
}

/// The error is for the session border controller's operator.
pub(super) fn parse_recorded_call(invite: &Request) -> Result<RecordedCall, &'static str> {
    let content_type = invite.header_value("Content-Type").unwrap_or_default();
    let part = extract_body_part(&content_type, &invite.body, "application/rs-metadata");
    let text = String::from_utf8_lossy(part.as_deref().unwrap_or(b"<recording/>"));
    let metadata = Document::parse(text.trim()).map_err(|_| "the recording metadata is not XML")?;
    let call_id = match invite.header_value(CALL_ID_HEADER) {
        Some(value) => value.parse().ok(),
        None => find_call_id(&metadata),
    };
    Ok(RecordedCall {
        call_id: call_id
            .ok_or("copy X-Kiln-Call-Id from the call's answer into a header or the metadata")?,
        caller_label: find_caller_label(&metadata)?.map(str::to_owned),
    })
}

/// Vendors copy a header into an element that has its name, or has it as an attribute.
fn find_call_id(metadata: &Document) -> Option<CallId> {
    let element = metadata.descendants().find(|node| {
        (node.attributes().map(|attribute| attribute.value()))
            .chain([node.tag_name().name()])
            .any(|name| name.eq_ignore_ascii_case(CALL_ID_HEADER))
    })?;
    element
        .descendants()
        .find_map(|node| node.text()?.trim().parse().ok())
}

/// Returns the label of the stream that only the first participant sends.
fn find_caller_label<'a>(metadata: &'a Document) -> Result<Option<&'a str>, &'static str> {
    let list_elements = |name| {
        metadata
            .descendants()
            .filter(move |node| node.tag_name().name() == name)
    };
    // Drafts before the RFC put `send` in the participant's own element, and name each identifier `id`.
    let get_id = |node: Node<'a, '_>, name| node.attribute(name).or(node.attribute("id"));
    let senders = Vec::from_iter(list_elements("send").filter_map(|send| {
        Some((
            get_id(send.parent()?, "participant_id")?,
            send.text()?.trim(),
        ))
    }));
    if senders.is_empty() {
        return Ok(None);
    }
    let caller_id = list_elements("participant").find_map(|node| get_id(node, "participant_id"));
    list_elements("stream")
        .filter(|stream| {
            let stream_id = get_id(*stream, "stream_id");
            let participants = senders
                .iter()
                .filter(|(_, sent_id)| Some(*sent_id) == stream_id);
            participants
                .map(|(participant_id, _)| Some(*participant_id))
                .eq([caller_id])
        })
        .find_map(|stream| {
            stream
                .children()
                .find(|node| node.tag_name().name() == "label")?
                .text()
        })
        .map(|label| Some(label.trim()))
        .ok_or("no stream has only the first participant's audio")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_metadata(elements: &str) -> Result<Option<String>, &'static str> {
        let body = format!(
            "--b\r\nContent-Type: application/rs-metadata+xml\r\n\r\n<recording xmlns='urn:ietf:params:xml:ns:recording:1'>\
             <header label='X-Kiln-Call-Id'><value>{}</value></header>{elements}</recording>\r\n--b--",
            CallId::from_u128(42)
        );
        let mut invite =
            Request::try_from("INVITE sip:a@b SIP/2.0\r\nc: multipart/mixed;boundary=b\r\n\r\n")
                .unwrap();
        invite.body = body.into();
        let call = parse_recorded_call(&invite)?;
        assert_eq!(call.call_id, CallId::from_u128(42));
        Ok(call.caller_label)
    }

    #[test]
    fn stream_of_the_first_participant_is_found_unless_it_is_mixed() {
        let build_metadata = |agent_stream_id| {
            format!(
                "<participant participant_id='c'/><participant participant_id='a'/>\
                 <stream stream_id='x'><label>1</label></stream><stream stream_id='y'><label>2</label></stream>\
                 <participantstreamassoc participant_id='a'><send>{agent_stream_id}</send></participantstreamassoc>\
                 <participantstreamassoc participant_id='c'><send>y</send><recv>x</recv></participantstreamassoc>"
            )
        };
        assert_eq!(
            parse_metadata(&build_metadata("x")),
            Ok(Some("2".to_owned()))
        );
        assert!(parse_metadata(&build_metadata("y")).is_err());
        let draft = "<participant id='c'><send>y</send></participant><stream id='y'><label>7</label></stream>";
        assert_eq!(parse_metadata(draft), Ok(Some("7".to_owned())));
        assert_eq!(parse_metadata(""), Ok(None));
    }
}
