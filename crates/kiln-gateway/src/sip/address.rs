//! Reads the user and the next hop of a URI.
//!
//! rsipstack splits a URI at its first semicolon, so it misreads the user parameters that carriers
//! send, as in `sip:+15550100;npdi@host`. It also escapes a `%` again. So dialogs keep URIs as text.

use std::net::SocketAddr;

use rsipstack::sip::prelude::*;
use rsipstack::sip::{Host, HostWithPort, Param, Request, Transport, Uri, parse_uri};
use rsipstack::transport::{SipAddr, SipConnection};

use super::next_hop::DEFAULT_PORT;
use crate::signalling::MAX_CALLER_NUMBER_LENGTH;

/// Returns the text of the first URI in the header `name`, such as `From` or `Contact`.
pub(super) fn extract_uri(message: &impl HeadersExt, name: &str) -> Option<String> {
    extract_value_uri(&message.header_value(name)?)
}

fn extract_value_uri(header_value: &str) -> Option<String> {
    let value = header_value.replace("\\\\", "").replace("\\\"", "");
    let address = match value.strip_prefix('"') {
        Some(display_name) => display_name.split_once('"')?.1,
        None => &value,
    };
    let uri = match address.split_once('<') {
        Some((prefix, bracketed)) if !prefix.contains(':') => bracketed.split_once('>')?.0,
        _ => address.split([';', ',']).next()?.trim(),
    };
    (uri.contains(':') && uri.bytes().all(|byte| byte.is_ascii_graphic())).then(|| uri.to_owned())
}

/// Builds a URI that is written as exactly `text`.
pub(super) fn build_verbatim_uri(text: &str) -> Uri {
    let host_with_port = HostWithPort {
        host: Host::Domain(text.into()),
        port: None,
    };
    Uri {
        scheme: None,
        host_with_port,
        ..Default::default()
    }
}

/// Returns the caller's number, or `None` if `From` is malformed or its number is too long. A
/// withheld number is in `P-Asserted-Identity` (RFC 3325).
pub(super) fn parse_caller_number(invite: &Request) -> Option<String> {
    let [from, asserted] = ["From", "P-Asserted-Identity"].map(|name| invite.header_value(name));
    select_caller_number(from.as_deref(), asserted.as_deref())
}

/// The same, from the values of those two headers.
pub(super) fn select_caller_number(from: Option<&str>, asserted: Option<&str>) -> Option<String> {
    let [from, asserted] = [from, asserted].map(|value| parse_user(&extract_value_uri(value?)?));
    let from = from?;
    Some(
        asserted
            .filter(|number| is_phone_number(number) && !is_phone_number(&from))
            .unwrap_or(from),
    )
}

/// Returns the number in the request's URI, or else the user in `To`.
pub(super) fn parse_dialled_number(invite: &Request) -> Option<String> {
    let target = invite.uri.to_string();
    let number = parse_user(&target).filter(|user| is_phone_number(user));
    number.or_else(|| parse_user(&extract_uri(invite, "To")?).filter(|user| user != "anonymous"))
}

fn is_phone_number(user: &str) -> bool {
    user.contains(|character| matches!(character, '1'..='9'))
        && !user.contains(|character: char| character.is_ascii_alphabetic())
}

/// Records `source` in the top `Via`. A response over UDP goes to the source port only if the carrier
/// asked for that (RFC 3261, section 18.2.2, and RFC 3581).
pub(super) fn record_source(
    request: &mut Request,
    source: SocketAddr,
    transport: Transport,
) -> anyhow::Result<()> {
    Ok(request.via_header_mut()?.update_first_value(|via| {
        let mut via = via.typed()?;
        let has_rport = via
            .params
            .iter()
            .any(|parameter| matches!(parameter, Param::Rport(_)));
        via.params
            .retain(|parameter| !matches!(parameter, Param::Rport(_) | Param::Received(_)));
        if has_rport || via.uri.host_with_port.host != source.ip().into() {
            via.params
                .push(Param::Received(rsipstack::sip::param::Received::new(
                    source.ip().to_string(),
                )));
        }
        if has_rport || transport != Transport::Udp {
            via.params.push(Param::Rport(Some(source.port())));
        }
        Ok(via.into())
    })?)
}

/// Returns the address that responses to `request` go to.
pub(super) fn parse_peer_address(request: &Request) -> Option<SocketAddr> {
    SipConnection::parse_target_from_via(request.via_header().ok()?)
        .ok()?
        .1
        .try_into()
        .ok()
}

fn parse_user(uri: &str) -> Option<String> {
    let user = match uri.split_once(':')? {
        ("tel", number) => number,
        (_, address) => address
            .split_once('@')
            .map_or("anonymous", |(user, _)| user),
    };
    let number = user
        .split([';', ':'])
        .next()?
        .replace("%2B", "+")
        .replace("%2b", "+");
    (number.len() <= MAX_CALLER_NUMBER_LENGTH).then_some(number)
}

/// Returns the host, port and transport of `uri`.
#[allow(
    clippy::result_large_err,
    reason = "`TargetLocator` requires this error type"
)]
pub(super) fn parse_next_hop(uri: &Uri) -> rsipstack::Result<SipAddr> {
    let text = uri.to_string();
    match text.split_once('@') {
        Some((_, host_and_parameters)) => {
            SipAddr::try_from(&parse_uri(&format!("sip:{host_and_parameters}"))?)
        }
        None => SipAddr::try_from(&parse_uri(&text)?),
    }
}

/// Returns the source of a `request` over UDP, if it is from a peer behind NAT: the peer has asked for
/// `rport`, and its `Contact` names the same address as its `Via`, which is not the source.
pub(super) fn find_translated_source(request: &Request) -> Option<SocketAddr> {
    let via = request
        .via_header()
        .ok()?
        .first_value()
        .ok()?
        .typed()
        .ok()?;
    let has_rport = (via.params.iter()).any(|parameter| matches!(parameter, Param::Rport(_)));
    let contact = parse_next_hop(&build_verbatim_uri(&extract_uri(request, "Contact")?)).ok()?;
    let source = parse_peer_address(request)?;
    let [sent_by, contact, actual] = [via.uri.host_with_port, contact.addr, source.into()]
        .map(|address| (address.host, address.port.map_or(DEFAULT_PORT, u16::from)));
    (has_rport && contact == sent_by && contact != actual).then_some(source)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caller_number_is_read_from_every_form_of_the_header() {
        let cases = [
            ("sip:+15550100@carrier.example;tag=a", "+15550100"),
            (
                "\"K \\\" <x>\" <sips:+15550100;npdi@carrier.example;user=phone>;tag=a",
                "+15550100",
            ),
            ("<sip:%2B15550100@[2001:db8::1]:5060>", "+15550100"),
            (
                "<tel:+15550100;verstat=TN-Validation-Passed>;tag=a",
                "+15550100",
            ),
            ("<sip:carrier.example>;tag=a", "anonymous"),
        ];
        for (header, expected) in cases {
            let invite =
                Request::try_from(format!("INVITE sip:a@b SIP/2.0\r\nf: {header}\r\n\r\n"))
                    .unwrap();
            assert_eq!(
                parse_caller_number(&invite).as_deref(),
                Some(expected),
                "{header}"
            );
        }
    }

    #[test]
    fn dialled_number_is_that_of_the_request_uri_or_else_of_to() {
        for (target, expected) in [
            ("sip:+15550199@192.0.2.1;user=phone", "+15550199"),
            ("sip:+15550199;npdi@192.0.2.1", "+15550199"),
            ("sip:kiln@192.0.2.1", "+15550100"),
        ] {
            let invite = Request::try_from(format!(
                "INVITE {target} SIP/2.0\r\nt: <tel:+15550100>\r\n\r\n"
            ))
            .unwrap();
            assert_eq!(parse_dialled_number(&invite).unwrap(), expected);
        }
    }

    #[test]
    fn user_parameters_change_neither_the_text_nor_the_next_hop() {
        let text = "sip:+15550100;tgrp=A;trunk-context=carrier.example@192.0.2.9:5070;user=phone";
        let uri = build_verbatim_uri(text);
        assert_eq!(uri.to_string(), text);
        assert_eq!(
            parse_next_hop(&uri).unwrap().addr.to_string(),
            "192.0.2.9:5070"
        );
    }
}
