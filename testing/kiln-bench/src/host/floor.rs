//! The floor of stutter: the gaps of a sender that does nothing but send a packet every 20 ms.
//!
//! With `--floor-receiver HOST:PORT`, a monitor runs a bare sender: a thread that only sends a 172-byte packet every 20 ms to a monitor
//! with `--floor-listen`. Its gaps of over 60 ms in steady periods are replayed against the run's replies: each reply is placed at a uniform
//! time, for as long as a gap in it would have counted as stutter. Senders are weighted by their gateways' calls. `written_rate` times the
//! sender's writes, and `delivered_rate` their arrival, so it includes the network, as stutter does.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_net::read_clock;
use kiln_protocol::{FRAME_DURATION, Timestamp};
use serde::{Deserialize, Serialize};

use crate::LatencyHistogram;
use crate::caller::MAX_FRAME_SPACING;
use crate::transport::{CarrierPath, DatagramReader, DelayedSocket};

/// The size of an RTP packet with one frame.
const PACKET_BYTES: usize = 172;
const READ_INTERVAL: Duration = Duration::from_millis(100);

/// The gaps of over 60 ms in one sender's packets, by the definition of stutter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SenderGaps {
    /// When each gap started, in seconds from the start of the run.
    start_times_s: Vec<f32>,
    #[serde(skip)]
    previous: Option<(u32, Duration)>,
}

impl SenderGaps {
    /// Lost packets make no gap, as they make no stutter.
    pub fn record_packet(&mut self, sequence: u32, time: Duration) {
        if let Some((previous_sequence, previous_time)) = self.previous.replace((sequence, time)) {
            let lost_count = sequence.saturating_sub(previous_sequence + 1);
            if time > previous_time + MAX_FRAME_SPACING + FRAME_DURATION * lost_count {
                self.start_times_s.push(previous_time.as_secs_f32());
            }
        }
    }

    /// Returns the share of replies in which a gap would start, if replies with these `durations`
    /// started at uniform times in `periods`. The periods are joined into a ring.
    pub fn replay_replies(&self, periods: &[Range<f64>], durations: &LatencyHistogram) -> f64 {
        let (mut offsets_s, mut total_s) = (Vec::new(), 0.0);
        for period in periods {
            let times = self.start_times_s.iter().map(|time| f64::from(*time));
            let times = times.filter(|time| period.contains(time));
            offsets_s.extend(times.map(|time| total_s + time - period.start));
            total_s += period.end - period.start;
        }
        let Some(first_offset_s) = offsets_s.first() else {
            return 0.0;
        };
        offsets_s.push(first_offset_s + total_s);
        let stutter_counts = durations.iter_buckets().map(|(duration, count)| {
            let intervals_s = offsets_s.windows(2).map(|pair| pair[1] - pair[0]);
            let exposed_s: f64 = intervals_s
                .map(|time| time.min(duration.as_secs_f64()))
                .sum();
            count as f64 * exposed_s / total_s
        });
        stutter_counts.sum::<f64>() / durations.get_count() as f64
    }
}

/// Sends packets that name `host` during `period`, and returns the gaps between its writes.
pub(super) fn send_packets(
    host: &str,
    receiver: SocketAddr,
    period: Range<Timestamp>,
) -> Result<SenderGaps> {
    let socket = UdpSocket::bind(SocketAddr::new(get_unspecified_ip(receiver), 0))?;
    let mut gaps = SenderGaps::default();
    let mut packet = format!("....{host:PACKET_BYTES$}").into_bytes();
    packet.truncate(PACKET_BYTES);
    for sequence in 0..(period.end - period.start).div_duration_f64(FRAME_DURATION) as u32 {
        std::thread::sleep(period.start + FRAME_DURATION * sequence - read_clock());
        packet[..4].copy_from_slice(&sequence.to_le_bytes());
        // A failed send is a lost packet.
        let _ = socket.send_to(&packet, receiver);
        gaps.record_packet(sequence, read_clock() - period.start);
    }
    Ok(gaps)
}

/// Receives packets at `address` during `period`, and returns the gaps of each sender's host.
pub(super) fn receive_packets(
    address: SocketAddr,
    period: Range<Timestamp>,
) -> Result<BTreeMap<String, SenderGaps>> {
    let socket = DelayedSocket::bind(address.ip(), address.port(), &CarrierPath::default())
        .with_context(|| format!("cannot listen on {address}"))?;
    let mut reader = DatagramReader::new(PACKET_BYTES);
    let mut gaps = BTreeMap::<String, SenderGaps>::new();
    while read_clock() < period.end {
        std::thread::sleep(READ_INTERVAL);
        socket.read_datagrams(&mut reader, |bytes, _, read_time| {
            if let Some((sequence, host)) = bytes.split_first_chunk() {
                let host = String::from_utf8_lossy(host.trim_ascii_end()).into_owned();
                (gaps.entry(host).or_default())
                    .record_packet(u32::from_le_bytes(*sequence), read_time() - period.start);
            }
        });
    }
    Ok(gaps)
}

fn get_unspecified_ip(peer: SocketAddr) -> std::net::IpAddr {
    match peer {
        SocketAddr::V4(_) => std::net::Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => std::net::Ipv6Addr::UNSPECIFIED.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_stutters_if_a_gap_starts_in_it_during_a_steady_period() {
        let mut gaps = SenderGaps::default();
        // Packets are 61 ms late at 10, 11 and 70 s, and 59 ms at 20 s. Those of 1 s are lost at 30 s.
        for sequence in (0..5000).filter(|sequence| !(1500..1550).contains(sequence)) {
            let delay_ms = match sequence {
                500 | 550 | 3500 => 61,
                1000 => 59,
                _ => 0,
            };
            gaps.record_packet(
                sequence,
                FRAME_DURATION * sequence + Duration::from_millis(delay_ms),
            );
        }
        let mut durations = LatencyHistogram::default();
        durations.record(Duration::from_secs(4));
        let share = gaps.replay_replies(&[0.0..40.0, 90.0..100.0], &durations);
        assert!((share - 5.0 / 50.0).abs() < 0.001, "{share}");
    }
}
