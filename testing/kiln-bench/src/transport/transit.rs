//! Measures how long a gateway's RTP packets were held on their way, from their timestamps.

use std::time::Duration;

use kiln_check::{MAX_SENDER_LAG, PacketTransit};
use kiln_protocol::{FRAME_DURATION, Timestamp};

const SAMPLE_US: i64 = 125;
/// The fastest transit is forgotten at 100 ppm, which covers the difference in the clocks' rates.
const DRIFT_DIVISOR: i64 = 10_000;

#[derive(Clone, Copy, Debug)]
struct Source {
    ssrc: u32,
    sequence: u16,
    rtp_timestamp: u32,
    /// The time that `rtp_timestamp` stands for, from the source's first packet.
    sender_us: i64,
    /// The least arrival time less `sender_us`, of the packets that are never sent ahead of their
    /// time: silence, and the first after a gap.
    min_transit_us: i64,
    last_audio_us: Option<i64>,
    /// The duration of the packets that the network has lost since the last audio.
    lost_us: i64,
    first_audio: Option<FirstAudio>,
}

/// A source's first audio, which may have no faster packet before it.
#[derive(Clone, Copy, Debug)]
struct FirstAudio {
    arrival: Timestamp,
    transit_us: i64,
    hold: Duration,
}

impl Source {
    /// A gateway sends a packet less than `max_lag` after the time of its timestamp.
    fn compute_hold(&self, transit_us: i64, max_lag: Duration) -> Duration {
        convert_micros(transit_us - self.min_transit_us).saturating_sub(max_lag)
    }

    /// Returns [`PacketTransit::first_audio_hold`], if `min_transit_us` has raised it.
    fn update_first_hold(&mut self) -> Option<(Timestamp, Duration)> {
        let hold = self.compute_hold(self.first_audio?.transit_us, FRAME_DURATION);
        let first = self
            .first_audio
            .as_mut()
            .filter(|first| hold > first.hold)?;
        first.hold = hold;
        Some((first.arrival, hold))
    }
}

/// Follows the packets of one call.
#[derive(Clone, Debug, Default)]
pub struct TransitMeter {
    source: Option<Source>,
    last_arrival: Timestamp,
    is_last_audio_held: bool,
}

impl TransitMeter {
    /// Returns the packet's transit, unless the history check has no use for it.
    pub fn handle_packet(
        &mut self,
        arrival: Timestamp,
        (ssrc, sequence, rtp_timestamp): (u32, u16, u32),
        has_audio: bool,
    ) -> Option<PacketTransit> {
        let arrival_interval = arrival - std::mem::replace(&mut self.last_arrival, arrival);
        let previous = self.source.filter(|source| source.ssrc == ssrc);
        let source = self.source.insert(previous.unwrap_or(Source {
            ssrc,
            sequence,
            rtp_timestamp,
            sender_us: 0,
            min_transit_us: arrival.as_micros() as i64,
            last_audio_us: None,
            lost_us: 0,
            first_audio: None,
        }));
        let step_us =
            i64::from(rtp_timestamp.wrapping_sub(source.rtp_timestamp) as i32) * SAMPLE_US;
        (source.rtp_timestamp, source.sender_us) = (rtp_timestamp, source.sender_us + step_us);
        let sequence_step =
            sequence.wrapping_sub(std::mem::replace(&mut source.sequence, sequence));
        let lost_us =
            i64::from((sequence_step as i16).max(1) - 1) * FRAME_DURATION.as_micros() as i64;
        source.lost_us += lost_us;
        let transit_us = arrival.as_micros() as i64 - source.sender_us;
        source.min_transit_us += step_us / DRIFT_DIVISOR;
        let max_interval = FRAME_DURATION + MAX_SENDER_LAG;
        let mut transit = PacketTransit::default();
        match previous {
            None => transit.sender_gap = arrival_interval.max(max_interval),
            Some(_) if convert_micros(step_us - lost_us) > max_interval => {
                transit.sender_gap = convert_micros(step_us).max(arrival_interval)
            }
            Some(_) => {}
        }
        if !has_audio || !transit.sender_gap.is_zero() {
            source.min_transit_us = source.min_transit_us.min(transit_us);
            transit.first_audio_hold = source.update_first_hold();
        }
        if !has_audio {
            return (transit != PacketTransit::default()).then_some(transit);
        }
        let lost_us = std::mem::take(&mut source.lost_us);
        transit.continues_audio =
            source.last_audio_us == Some(source.sender_us - FRAME_DURATION.as_micros() as i64);
        transit.starts_talkspurt =
            (source.last_audio_us.replace(source.sender_us)).is_none_or(|last_us| {
                convert_micros(source.sender_us - last_us - lost_us) >= max_interval
            });
        // A gateway takes the timestamp of a start from its clock, in whole frames.
        let max_lag = match transit.starts_talkspurt {
            true => FRAME_DURATION,
            false => MAX_SENDER_LAG,
        };
        transit.hold = source.compute_hold(transit_us, max_lag);
        source.first_audio.get_or_insert(FirstAudio {
            arrival,
            transit_us,
            hold: transit.hold,
        });
        let follows_held_audio =
            std::mem::replace(&mut self.is_last_audio_held, !transit.hold.is_zero());
        (follows_held_audio
            || lost_us > 0
            || transit.continues_audio && arrival_interval > MAX_SENDER_LAG
            || self.is_last_audio_held
            || !transit.sender_gap.is_zero())
        .then_some(transit)
    }
}

fn convert_micros(microseconds: i64) -> Duration {
    Duration::from_micros(microseconds.max(0) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the transit of the last of the audio `packets`, which follow a packet of silence.
    /// Each has the milliseconds of its RTP timestamp and of its arrival.
    fn measure_last_packet(packets: &[(u32, u64)]) -> PacketTransit {
        measure_after_loss(packets, 0)
    }

    /// The same if `lost_count` packets are missing before the last.
    fn measure_after_loss(packets: &[(u32, u64)], lost_count: u16) -> PacketTransit {
        let (mut meter, mut sequence) = (TransitMeter::default(), u16::MAX - 2);
        let mut handle_packet = |(sender_ms, arrival_ms): (u32, u64), has_audio| {
            let rtp_timestamp = (sender_ms * 8).wrapping_sub(200);
            let arrival = Timestamp::from_millis(9000 + arrival_ms);
            let is_last = packets.last() == Some(&(sender_ms, arrival_ms));
            sequence = sequence.wrapping_add(1 + lost_count * u16::from(is_last));
            meter.handle_packet(arrival, (7, sequence, rtp_timestamp), has_audio)
        };
        assert!(!handle_packet((0, 0), false).unwrap().sender_gap.is_zero());
        let transits: Vec<_> =
            (packets.iter().map(|packet| handle_packet(*packet, true))).collect();
        transits[packets.len() - 1].unwrap_or_default()
    }

    #[test]
    fn packet_with_a_consecutive_timestamp_was_held_for_its_delay_beyond_the_senders_lag() {
        let transit = measure_last_packet(&[(20, 20), (40, 240)]);
        assert_eq!(transit.hold.as_millis(), 139);
        assert!(!transit.starts_talkspurt && transit.sender_gap.is_zero());
        assert!(measure_last_packet(&[(20, 20), (40, 99)]).hold.is_zero());
    }

    #[test]
    fn packet_that_the_gateway_sent_after_its_own_pause_was_not_held() {
        let transit = measure_last_packet(&[(20, 20), (220, 239)]);
        assert!(transit.hold.is_zero() && transit.starts_talkspurt);
        assert_eq!(transit.sender_gap.as_millis(), 219);
    }

    #[test]
    fn start_of_a_talkspurt_was_held_for_its_delay_beyond_one_frame() {
        let transit = measure_last_packet(&[(20, 75)]);
        assert!(transit.starts_talkspurt);
        assert_eq!(transit.hold.as_millis(), 34);
    }

    #[test]
    fn faster_packet_proves_the_hold_of_a_streams_first_audio() {
        let (mut meter, arrival) = (TransitMeter::default(), Timestamp::from_millis(1100));
        assert!(
            meter
                .handle_packet(arrival, (7, 0, 0), true)
                .unwrap()
                .hold
                .is_zero()
        );
        let transit = meter.handle_packet(Timestamp::from_millis(1500), (7, 1, 4000), false);
        let (time, hold) = transit.unwrap().first_audio_hold.unwrap();
        assert_eq!((time, hold.as_millis()), (arrival, 80));
    }

    #[test]
    fn only_a_packet_with_the_next_timestamp_continues_the_audio() {
        assert!(measure_last_packet(&[(20, 5), (40, 90)]).continues_audio);
        assert!(!measure_last_packet(&[(20, 5), (80, 90)]).continues_audio);
    }

    #[test]
    fn gap_that_lost_packets_explain_starts_no_talkspurt() {
        for (lost_count, expected) in [(9, false), (7, false), (5, true)] {
            let transit = measure_after_loss(&[(20, 20), (220, 220)], lost_count);
            assert_eq!(transit.starts_talkspurt, expected, "{lost_count}");
            assert_eq!(!transit.sender_gap.is_zero(), expected, "{lost_count}");
        }
    }

    #[test]
    fn audio_that_was_sent_ahead_does_not_make_later_packets_look_held() {
        let packets = [(20, 1), (40, 1), (60, 1), (80, 1), (100, 150)];
        assert!(measure_last_packet(&packets).hold.is_zero());
    }
}
