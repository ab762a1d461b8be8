//! Connects an ingest client to every controller.

use kiln_client::Client;
use kiln_protocol::ingest::Downlink;
use kiln_protocol::node::Service;
use kiln_protocol::{ConnectionId, Message, Timestamp, ZONE_COUNT};

use super::Context;
use super::dialer::Dialer;
use crate::NodeKind;
use crate::network::{Input, Segment};

pub(super) struct IngestConnections(Dialer);

impl IngestConnections {
    pub(super) fn new() -> Self {
        Self(Dialer::new(
            Service::Ingest,
            (0..ZONE_COUNT).map(NodeKind::Controller),
        ))
    }

    pub(super) fn handle_input(
        &mut self,
        context: &mut Context,
        client: &mut Client<ConnectionId>,
        input: Input,
    ) {
        let (connection, now) = (input.connection, context.now);
        match input.segment {
            Segment::Open(_) => unreachable!("no node dials a client"),
            Segment::Established => {
                client.handle_connected(now, connection, self.0.get_zone(connection))
            }
            Segment::Message(payload) => {
                let downlink =
                    Downlink::decode(payload).expect("a controller sends valid protobuf");
                if let Err(error) = client.handle_downlink(now, connection, &downlink) {
                    context.report_protocol_error(error);
                }
            }
            Segment::Close => {
                self.0.handle_disconnected(context, connection);
                client.handle_disconnected(now, connection);
            }
        }
    }

    /// Sends what is due, and returns the next deadline.
    pub(super) fn flush_uplinks(
        &mut self,
        context: &mut Context,
        client: &mut Client<ConnectionId>,
    ) -> Timestamp {
        while let Some((connection, uplink)) = client.poll_uplink(context.now) {
            context.send_message(connection, uplink.encode_to_vec());
        }
        self.0.dial_nodes(context).min(client.poll_timeout())
    }
}
