//! Reads the carriers' media sockets.

use std::net::SocketAddr;
use std::ops::Range;

use kiln_protocol::{Timestamp, prefetch_bytes};
use mio::Token;

use super::{Gateway, PREFETCH_BATCH_SIZE};
use crate::call::Call;
use crate::media::Media;
use crate::rtp::FIRST_PORT_TOKEN;

/// Reads of one socket in one iteration. This is enough to empty a full receive buffer.
const MAX_READ_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct CarrierInput {
    /// Each socket with input, and whether a short read may leave some, such as its end of stream.
    pub ready_sockets: Vec<(Token, bool)>,
    /// Each unhandled RTP packet's call index, source and range in `packet_bytes`.
    packets: Vec<(usize, SocketAddr, Range<usize>)>,
    packet_bytes: Vec<u8>,
}

impl Gateway {
    /// Reads the ready sockets in turn. Those that still have input stay in `ready_sockets`.
    pub(super) fn read_carrier_sockets(&mut self, now: Timestamp) {
        for _ in 0..MAX_READ_COUNT {
            let mut sockets = std::mem::take(&mut self.input.ready_sockets);
            let mut unfinished_sockets = Vec::new();
            for batch in sockets.chunks(PREFETCH_BATCH_SIZE) {
                self.prefetch_receivers(batch.iter().map(|(token, _)| token.0));
                for &(token, must_exhaust) in batch {
                    let has_more = if token.0 >= FIRST_PORT_TOKEN {
                        self.read_port(now, token)
                    } else {
                        self.read_stream(now, token.0, must_exhaust)
                    };
                    unfinished_sockets.extend(has_more.then_some((token, true)));
                }
            }
            sockets.clear();
            sockets.append(&mut unfinished_sockets);
            self.input.ready_sockets = sockets;
            if self.input.ready_sockets.is_empty() {
                break;
            }
        }
        self.handle_packets(now);
    }

    /// Prefetches the calls at `indexes` and their media.
    pub(super) fn prefetch_calls(&self, indexes: impl Iterator<Item = usize> + Clone) {
        let calls = indexes.filter_map(|index| self.calls.get(index));
        for call in calls.clone() {
            prefetch_bytes(call, size_of::<Call>());
        }
        calls.for_each(|call| call.media.prefetch_state());
    }

    /// Also prefetches what a caller frame is written to.
    fn prefetch_receivers(&self, indexes: impl Iterator<Item = usize> + Clone) {
        self.prefetch_calls(indexes.clone());
        let calls = indexes.filter_map(|index| self.calls.get(index));
        for call in calls.clone() {
            call.timeline.prefetch_next_frame();
        }
        let client = &self.context.driver.client;
        client.prefetch_calls(calls.map(|call| call.handle));
    }

    /// Returns whether more packets may be waiting.
    fn read_port(&mut self, now: Timestamp, token: Token) -> bool {
        let CarrierInput {
            packets,
            packet_bytes,
            ..
        } = &mut self.input;
        let has_more =
            self.ports
                .receive_packets(now, token, |index, source, packet| match index {
                    Some(index) => {
                        packets.push((
                            index,
                            source,
                            packet_bytes.len()..packet_bytes.len() + packet.len(),
                        ));
                        packet_bytes.extend_from_slice(packet);
                    }
                    None => self.context.metrics.rejected_packet_count += 1,
                });
        if packets.len() >= PREFETCH_BATCH_SIZE {
            self.handle_packets(now);
        }
        has_more
    }

    fn handle_packets(&mut self, now: Timestamp) {
        for batch in self.input.packets.chunks(PREFETCH_BATCH_SIZE) {
            self.prefetch_receivers(batch.iter().map(|(index, ..)| *index));
            for (index, source, range) in batch.iter().cloned() {
                let (call, packet) = (&mut self.calls[index], &self.input.packet_bytes[range]);
                if let Media::Rtp(session, _) = &mut call.media
                    && session
                        .handle_packet(now, source, packet, &mut call.timeline)
                        .is_some()
                {
                    call.handle_media_result(now, &mut self.context, Ok(()));
                    self.deadlines[index] = call.poll_timeout();
                } else {
                    self.context.metrics.rejected_packet_count += 1;
                }
            }
        }
        self.input.packets.clear();
        self.input.packet_bytes.clear();
    }

    /// Returns whether more messages may be waiting.
    fn read_stream(&mut self, now: Timestamp, index: usize, must_exhaust: bool) -> bool {
        let mut has_more = false;
        self.update_call(now, index, |call, context| {
            if let Media::Twilio(stream) = &mut call.media {
                let result = stream.read_messages(
                    now,
                    must_exhaust,
                    &mut call.timeline,
                    &mut context.metrics,
                );
                has_more = result == Ok(true);
                call.handle_media_result(now, context, result.map(drop));
            }
        });
        has_more
    }
}
