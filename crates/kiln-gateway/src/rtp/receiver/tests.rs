use kiln_protocol::frame::CallerFrame;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rtp_types::RtpPacketBuilder;

use super::*;

use crate::timeline::LineFrame;

const EVENT: u8 = 101;

const POLICY_NUMBER: &str = "4821930775";

/// Builds packet `index` of a press that ends at index 4.
fn build_event(digit: u8, index: u16) -> [u8; 4] {
    let [high, low] = (160 * (index.min(4) + 1)).to_be_bytes();
    [digit - b'0', u8::from(index >= 4) << 7, high, low]
}

struct Line {
    receiver: RtpReceiver,
    timeline: Timeline,
    now: Timestamp,
    ssrc: u32,
    /// Applies to the next packet only.
    has_marker: bool,
}

impl Line {
    /// Creates a line whose first packet is not delayed.
    fn new() -> Self {
        let mut receiver = RtpReceiver::default();
        receiver.reorder_buffer.has_started = true;
        receiver.configure(Timestamp::ZERO, [Some(EVENT), None], true);
        Self {
            receiver,
            timeline: Timeline::default(),
            now: Timestamp::ZERO,
            ssrc: 7,
            has_marker: false,
        }
    }

    fn send_packet(&mut self, payload_type: u8, sequence: u16, timestamp: u32, payload: &[u8]) {
        let builder = RtpPacketBuilder::<&[u8], &[u8]>::new()
            .payload_type(payload_type)
            .marker_bit(std::mem::take(&mut self.has_marker))
            .ssrc(self.ssrc);
        let packet = builder
            .sequence_number(sequence)
            .timestamp(timestamp)
            .payload(payload)
            .write_vec()
            .unwrap();
        self.receiver
            .handle_packet(self.now, &packet, &mut self.timeline)
            .unwrap();
    }

    /// Sends 20 ms of quiet audio that starts with `label` as frame `frame_index`, then waits 20 ms.
    fn send_audio(&mut self, sequence: u16, frame_index: u32, label: char) {
        let mut samples = [0xFE; 160];
        samples[0] = label as u8;
        self.send_packet(PCMU, sequence, frame_index.wrapping_mul(160), &samples);
        self.advance_ms(20);
    }

    fn advance_ms(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        self.timeline.handle_timeout(self.now);
        self.receiver.handle_timeout(self.now, &mut self.timeline);
    }

    /// Sends a press of 100 ms as 5 packets from `sequence`, and the last twice more. Waits 200 ms.
    fn send_press(&mut self, digit: u8, sequence: u16, timestamp: u32) {
        self.has_marker = true;
        for index in [0, 1, 2, 3, 4, 4, 4] {
            self.send_packet(
                EVENT,
                sequence + index,
                timestamp,
                &build_event(digit, index),
            );
            self.advance_ms(20);
        }
        self.advance_ms(60);
    }

    fn take_keys(&mut self) -> String {
        self.timeline.flush_partial_frame();
        let keys = self.take_frames().into_iter().map(|frame| frame.keypad);
        keys.filter(|key| *key != 0).map(char::from).collect()
    }

    fn take_frames(&mut self) -> Vec<LineFrame> {
        self.timeline.drain_frames().collect()
    }

    /// One character for each frame: its label, `_` if lost or `.` if suppressed. `+` precedes a
    /// frame that confirms silence, and `!` one that reveals loss.
    fn take_summary(&mut self) -> String {
        let symbols = [
            (CallerFrame::CONFIRMS_SILENCE, '+'),
            (CallerFrame::REVEALS_LOSS, '!'),
            (CallerFrame::LOST, '_'),
            (CallerFrame::SUPPRESSED, '.'),
        ];
        let mut summary = String::new();
        for frame in self.take_frames() {
            summary.extend(
                symbols
                    .iter()
                    .filter(|(flag, _)| frame.flags & flag != 0)
                    .map(|(_, symbol)| symbol),
            );
            summary.extend(frame.audio[0].is_ascii().then_some(frame.audio[0] as char));
        }
        summary
    }
}

#[test]
fn reordered_and_duplicated_packets_are_logged_once_in_order() {
    let mut line = Line::new();
    for (sequence, label) in [(0, 'a'), (2, 'c'), (1, 'b'), (1, 'b'), (2, 'c'), (3, 'd')] {
        line.send_audio(sequence, sequence.into(), label);
    }
    assert_eq!(line.take_summary(), "abcd");
}

#[test]
fn first_packet_is_logged_after_the_second_overtook_it() {
    let mut line = Line::new();
    line.receiver.reorder_buffer = ReorderBuffer::default();
    for (sequence, label) in [(1, 'b'), (0, 'a'), (2, 'c')] {
        line.send_audio(sequence, sequence.into(), label);
    }
    assert_eq!(line.take_summary(), "abc");
}

#[test]
fn loss_is_a_gap_and_a_packet_after_its_gap_makes_no_frame() {
    let mut line = start_line_after_losses();
    for (sequence, label) in [(0, 'a'), (3, 'd'), (4, 'e'), (1, 'b'), (5, 'f')] {
        line.send_audio(sequence, sequence.into(), label);
    }
    assert_eq!(line.take_summary(), "a__def");
}

#[test]
fn sequence_and_timestamp_wrap() {
    let mut line = Line::new();
    line.send_audio(u16::MAX - 1, u32::MAX - 1, 'a');
    line.send_audio(0, 0, 'c');
    line.send_audio(u16::MAX, u32::MAX, 'b');
    assert_eq!(line.take_summary(), "abc");
}

#[test]
fn new_ssrc_is_a_gap_and_delayed_packets_of_the_old_one_are_ignored() {
    let mut line = Line::new();
    for (ssrc, sequence, label) in [
        (1, 10, 'a'),
        (2, 40_000, 'b'),
        (1, 11, 'x'),
        (2, 40_001, 'c'),
    ] {
        line.ssrc = ssrc;
        line.send_audio(sequence, sequence.into(), label);
    }
    assert_eq!(line.take_summary(), "a___bc");
}

#[test]
fn sequence_jump_needs_two_consecutive_packets() {
    let mut line = Line::new();
    for (sequence, label) in [
        (0, 'a'),
        (9000, 'x'),
        (1, 'b'),
        (20_000, 'c'),
        (20_001, 'd'),
    ] {
        line.send_audio(sequence, sequence.into(), label);
    }
    assert_eq!(line.take_summary(), "ab___cd");
}

#[test]
fn alaw_is_converted() {
    let mut line = Line::new();
    let mut expected: [u8; 160] = std::array::from_fn(|index| index as u8);
    line.send_packet(PCMA, 0, 0, &expected);
    convert_alaw_to_ulaw(&mut expected);
    assert_eq!(line.take_frames()[0].audio, expected);
}

#[test]
fn suppressed_silence_is_logged_in_real_time_and_confirmed_by_the_next_packet() {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.send_packet(COMFORT_NOISE, 1, 160, &[60]);
    line.advance_ms(100);
    assert_eq!(line.take_summary(), "a+...");
    line.send_audio(2, 6, 'b');
    assert_eq!(line.take_summary(), "..+b");
}

#[test]
fn outage_looks_like_silence_until_the_next_packet_reveals_the_loss() {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.advance_ms(200);
    line.send_audio(11, 11, 'b');
    line.send_audio(12, 12, 'c');
    assert_eq!(line.take_summary(), "a........!__bc");
}

#[test]
fn delayed_audio_is_kept_and_the_silence_before_it_is_not_confirmed() {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.advance_ms(3000);
    line.send_audio(1, 1, 'b');
    assert!(line.take_summary().ends_with("..!b"));
}

#[test]
fn stall_in_speech_inserts_no_silence_for_two_seconds() {
    let mut line = Line::new();
    for sequence in 0..2 {
        line.send_packet(PCMU, sequence, u32::from(sequence) * 160, &[b'0'; 160]);
        line.advance_ms(2000);
    }
    assert_eq!(line.take_summary(), "00");
    line.advance_ms(20);
    assert!(line.take_summary().starts_with("..."));
}

#[test]
fn stall_of_a_continuous_source_does_not_lengthen_a_pause() {
    let mut line = Line::new();
    for sequence in 0..100 {
        if sequence == 50 {
            line.advance_ms(4900);
        }
        line.send_audio(sequence, sequence.into(), 'a');
    }
    assert_eq!(line.take_summary(), "a".repeat(100));

    // The source starts to suppress silence.
    line.has_marker = true;
    line.send_audio(100, 102, 'b');
    line.advance_ms(200);
    assert!(line.take_summary().ends_with("b........"));
}

#[test]
fn timestamp_jump_adds_no_more_silence_than_the_time_that_passed() {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.send_audio(1, 500, 'b');
    assert_eq!(line.take_summary(), "a...+b");
}

#[test]
fn sender_report_confirms_silence_only_if_no_packet_is_missing() {
    for (reported_count, is_confirmed) in [(1, true), (4, false)] {
        let mut line = Line::new();
        line.send_audio(500, 0, 'a');
        for _ in 0..2 {
            line.advance_ms(300);
            line.receiver.handle_sender_report(
                line.now,
                line.ssrc,
                (line.now.as_micros() / 125) as u32,
                reported_count,
                &mut line.timeline,
            );
        }
        line.advance_ms(20);
        assert_eq!(line.take_summary().contains('+'), is_confirmed);
    }
}

#[test]
fn adopted_stream_learns_the_sender_report_offset() {
    let mut line = Line::new();
    line.send_audio(500, 0, 'a');
    line.receiver
        .handle_sender_report(line.now, line.ssrc, 160, 9001, &mut line.timeline);
    line.send_audio(501, 1, 'b');
    line.advance_ms(200);
    line.receiver
        .handle_sender_report(line.now, line.ssrc, 1920, 9002, &mut line.timeline);
    line.advance_ms(20);
    assert_eq!(line.take_summary(), "ab........+.");
}

#[test]
fn one_press_is_one_digit() {
    let mut line = Line::new();
    // (timestamp, event, end bit): repeated end packets, the same key again with only an end
    // packet, a press with no end packet, a delayed end packet, and a press in two segments.
    let packets = [
        (0, 4, 0),
        (0, 4, 0),
        (0, 4, 1),
        (0, 4, 1),
        (0, 4, 1),
        (800, 4, 1),
        (1600, 11, 0),
        (800, 4, 1),
        (2400, 7, 0),
        (2400 + 0xFFFF, 7, 1),
    ];
    for ((timestamp, code, end_bit), sequence) in packets.into_iter().zip(0..) {
        line.send_packet(EVENT, sequence, timestamp, &[code, end_bit << 7, 0, 160]);
    }
    line.advance_ms(300);
    let keys: Vec<u8> = line
        .take_frames()
        .iter()
        .map(|frame| frame.keypad)
        .filter(|key| *key != 0)
        .collect();
    assert_eq!(keys, b"44#7");
}

#[test]
fn every_sample_keeps_its_position_for_any_packet_time_loss_and_reordering() {
    for (seed, (start_line, wait_ms)) in
        (0..300).flat_map(|seed| LINE_STATES.map(|state| (seed, state)))
    {
        let mut rng = SmallRng::seed_from_u64(seed);
        let packet_size = 80 * rng.random_range(1..=6);
        let (first_sequence, first_timestamp): (u16, u32) = rng.random();
        let mut expected: Vec<u8> = (0..packet_size * 60)
            .map(|_| rng.random_range(0..0xFF))
            .collect();
        let mut indexes: Vec<usize> = (0..60)
            .filter(|index| matches!(index, 0 | 59) || rng.random_bool(0.9))
            .collect();
        for pair in indexes[1..]
            .chunks_exact_mut(2)
            .filter(|_| rng.random_bool(0.2))
        {
            pair.reverse();
        }
        let mut line = start_line();
        for &index in &indexes {
            for _ in 0..rng.random_range(1..=2) {
                let timestamp = first_timestamp.wrapping_add((index * packet_size) as u32);
                line.send_packet(
                    PCMU,
                    first_sequence.wrapping_add(index as u16),
                    timestamp,
                    &expected[index * packet_size..][..packet_size],
                );
            }
        }
        line.advance_ms(wait_ms);
        for index in (0..60).filter(|index| !indexes.contains(index)) {
            expected[index * packet_size..][..packet_size].fill(0xFF);
        }
        // By its timestamps, this stream starts and ends in the middle of a frame.
        let padding_count = 80 * usize::from(packet_size % 160 != 0 && first_timestamp % 160 >= 80);
        let pad_samples = |sample| {
            [
                vec![sample; padding_count],
                expected.clone(),
                vec![sample; padding_count],
            ]
            .concat()
        };
        let expected_losses = Vec::from_iter(
            pad_samples(0)
                .chunks(160)
                .map(|audio| audio.contains(&0xFF)),
        );
        let expected = pad_samples(0xFF);
        if padding_count > 0 {
            line.timeline.flush_partial_frame();
        }
        let frames = line.take_frames();
        assert_eq!(
            frames
                .iter()
                .flat_map(|frame| frame.audio)
                .collect::<Vec<_>>(),
            expected,
            "seed {seed}"
        );
        assert!(
            frames
                .iter()
                .map(|frame| frame.flags == CallerFrame::LOST)
                .eq(expected_losses),
            "seed {seed}"
        );
    }
}

#[test]
fn mutated_packets_add_a_bounded_number_of_frames() {
    let build_packet = |first_byte, payload_type, tail: &[u8]| {
        [
            &[first_byte, payload_type, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7],
            tail,
        ]
        .concat()
    };
    let samples = vec![
        build_packet(0x80, PCMA, &[1; 24]),
        build_packet(0x80, EVENT, &[1, 0x80, 0, 160]),
        // Padding, an extension and a contributing source.
        build_packet(
            0xB1,
            PCMU,
            &[0, 0, 0, 9, 0xBE, 0xDE, 0, 1, 0, 0, 0, 0, 1, 1, 0, 2],
        ),
    ];
    let mut line = Line::new();
    for (index, mut packet) in crate::fuzz::generate_mutations(samples).enumerate() {
        if let Some(sequence @ [0, 0]) = packet.get_mut(2..4) {
            sequence.copy_from_slice(&(index as u16).to_be_bytes());
        }
        line.receiver
            .handle_packet(line.now, &packet, &mut line.timeline);
        line.advance_ms(20);
        // At most three buffered packets are released, each after a gap of at most 5 s.
        assert!(line.take_frames().len() <= 3 * 255, "{packet:?}");
    }
}

#[test]
fn hang_up_long_after_the_last_packet_is_a_gap() {
    for (frame_count, delay_ms, expected_lost_count) in
        [(60, 400, 0), (60, 600, 25), (60, 8000, 25), (10, 600, 25)]
    {
        let mut line = Line::new();
        for index in 0..frame_count {
            line.send_packet(PCMU, index, u32::from(index) * 160, &[0xFF; 160]);
            line.advance_ms(20);
        }
        line.advance_ms(delay_ms);
        line.receiver.handle_hang_up(line.now, &mut line.timeline);
        let summary = line.take_summary();
        assert_eq!(
            summary.matches('_').count(),
            expected_lost_count,
            "{summary}"
        );
        assert_eq!(
            summary.contains(".!_"),
            delay_ms == 8000 || frame_count == 10,
            "{summary}"
        );
    }
}

#[test]
fn press_that_started_on_the_previous_leg_is_not_logged_again() {
    for (has_audio, first_press_frame, expected) in
        [(false, 98, "5"), (true, 98, "5"), (true, 101, "45")]
    {
        let mut line = Line::new();
        line.receiver.depacketizer.presses.is_mid_stream = true;
        if has_audio {
            line.send_audio(0, 100, 'a');
        }
        line.send_packet(EVENT, 1, first_press_frame * 160, &[4, 0, 0, 160]);
        line.send_packet(EVENT, 2, first_press_frame * 160, &[4, 0x80, 1, 64]);
        line.send_packet(EVENT, 3, 110 * 160, &[5, 0, 0, 160]);
        line.timeline.flush_partial_frame();
        let keys = line.take_frames().into_iter().map(|frame| frame.keypad);
        assert_eq!(
            Vec::from_iter(keys.filter(|key| *key != 0)),
            expected.as_bytes()
        );
    }
}

#[test]
fn press_follows_the_suppressed_silence_before_it() {
    for (event_sequence, expected_lost_count) in [(60, 0), (62, 2)] {
        let mut line = Line::new();
        for sequence in 0..60 {
            line.send_audio(sequence, sequence.into(), 'a');
        }
        line.advance_ms(3600);
        line.send_packet(EVENT, event_sequence, 240 * 160, &[3, 0, 0, 160]);
        line.advance_ms(200);
        let frames = line.take_frames();
        assert_eq!(
            frames.iter().position(|frame| frame.keypad == b'3'),
            Some(240)
        );
        let lost_frames = frames
            .iter()
            .filter(|frame| frame.flags & CallerFrame::LOST != 0);
        assert_eq!(lost_frames.count(), expected_lost_count);
    }
}

#[test]
fn first_packet_on_hold_reveals_an_earlier_loss_and_later_loss_is_ignored() {
    for (payload_type, ssrc, expected) in [
        (PCMU, 7, "!_____"),
        (COMFORT_NOISE, 7, "!_____"),
        (PCMU, 8, "!_____"),
    ] {
        let mut line = Line::new();
        line.send_audio(0, 0, 'a');
        line.advance_ms(80);
        line.timeline.set_hold(line.now, true);
        line.advance_ms(20);
        assert_eq!(line.take_summary(), "a");
        line.ssrc = ssrc;
        line.send_packet(payload_type, 6, 6 * 160, &[b'm'; 160]);
        line.advance_ms(40);
        line.send_audio(8, 8, 'm');
        line.advance_ms(40);
        assert_eq!(line.take_summary(), expected);
    }
}

#[test]
fn hang_up_after_a_report_of_missing_packets_is_a_gap() {
    for (reported_count, expects_gap) in [(2, false), (13, true)] {
        let mut line = Line::new();
        line.send_audio(0, 0, 'a');
        line.send_packet(COMFORT_NOISE, 1, 160, &[60]);
        line.advance_ms(2000);
        line.receiver.handle_sender_report(
            line.now,
            line.ssrc,
            16_160,
            reported_count,
            &mut line.timeline,
        );
        line.receiver.handle_hang_up(line.now, &mut line.timeline);
        assert_eq!(line.take_summary().contains("!_"), expects_gap);
    }
}

#[test]
fn silence_starts_when_a_hold_ends() {
    let mut line = Line::new();
    for sequence in 0..60 {
        line.send_packet(PCMU, sequence, u32::from(sequence) * 160, &[0xFF; 160]);
        line.advance_ms(20);
    }
    line.receiver.set_hold(line.now, true, &mut line.timeline);
    line.advance_ms(1000);
    line.receiver.set_hold(line.now, false, &mut line.timeline);
    line.advance_ms(40);
    assert_eq!(line.take_summary(), "..");
}

#[test]
fn key_after_the_timestamp_jumps_back_is_logged() {
    let mut line = Line::new();
    line.send_audio(0, 4000, 'a');
    line.send_press(b'1', 1, 4001 * 160);
    line.send_audio(6, 1011, 'b');
    line.send_press(b'1', 7, 1012 * 160);
    assert_eq!(line.take_keys(), "11");
}

#[test]
fn outage_that_ends_with_new_numbers_is_a_gap_of_its_length() {
    // A new SSRC, a new sequence base, only a lower timestamp, and only a higher one.
    for (ssrc, sequence, frame_index) in [(8, 60, 60), (7, 30_000, 9), (7, 60, 9), (7, 60, 110)] {
        let mut line = Line::new();
        for sequence in 0..60 {
            line.send_audio(sequence, sequence.into(), 'a');
        }
        line.advance_ms(1000);
        line.ssrc = ssrc;
        line.send_audio(sequence, frame_index, 'b');
        line.send_audio(sequence + 1, frame_index + 1, 'c');
        let summary = line.take_summary();
        assert_eq!(summary.replace(['a', '_'], ""), "bc");
        assert!(matches!(summary.matches('_').count(), 50..=51), "{summary}");
    }
}

#[test]
fn audio_after_a_drop_in_the_sequence_is_logged_after_a_gap() {
    for (drop_count, drops_timestamp) in (1..150).flat_map(|count| [(count, false), (count, true)])
    {
        let mut line = Line::new();
        for sequence in 0..200 {
            line.send_audio(sequence, sequence.into(), 'a');
        }
        for (index, label) in (200..).zip("stop".chars()) {
            let frame_index = index - drop_count * u16::from(drops_timestamp);
            line.send_audio(index - drop_count, frame_index.into(), label);
        }
        assert_eq!(&line.take_summary()[200..], "___stop", "{drop_count}");
    }
}

#[test]
fn keys_under_their_own_ssrc_are_logged_once_without_a_gap() {
    for (shares_sequence, has_audio_in_press) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut line = Line::new();
        let (mut sequences, mut frame_index) = ([0, 20_000], 0);
        for digit in POLICY_NUMBER.bytes() {
            let timestamp = (frame_index + 3) * 160;
            for index in 0..10u16 {
                if index < 3 || has_audio_in_press {
                    (line.ssrc, sequences[0]) = (7, sequences[0] + 1);
                    line.send_packet(PCMU, sequences[0], frame_index * 160, &[0xFE; 160]);
                }
                if let Some(index) = index.checked_sub(3) {
                    let sequence = &mut sequences[usize::from(!shares_sequence)];
                    (line.ssrc, line.has_marker, *sequence) = (8, index == 0, *sequence + 1);
                    line.send_packet(EVENT, *sequence, timestamp, &build_event(digit, index));
                }
                frame_index += 1;
                line.advance_ms(20);
            }
        }
        let frames = line.take_frames();
        let keys = frames
            .iter()
            .map(|frame| frame.keypad)
            .filter(|key| *key != 0);
        assert_eq!(Vec::from_iter(keys), POLICY_NUMBER.as_bytes());
        let loss_flags = CallerFrame::LOST | CallerFrame::REVEALS_LOSS;
        assert!(frames.iter().all(|frame| frame.flags & loss_flags == 0));
    }
}

#[test]
fn end_packet_with_a_raised_timestamp_is_not_a_second_press() {
    for raised_index in 4..7 {
        let mut line = Line::new();
        for index in 0..7 {
            line.has_marker = index == 0;
            let timestamp = 160 * u32::from(index == raised_index);
            line.send_packet(EVENT, index, timestamp, &build_event(b'7', index));
        }
        line.send_press(b'7', 7, 1120);
        assert_eq!(line.take_keys(), "77");
    }
}

/// SIPp's captures were recorded one after another, and keep their numbers when played in any order.
#[test]
fn recorded_presses_are_logged_in_any_order() {
    let mut line = Line::new();
    for digit in "48219307753546".bytes() {
        let first_packet = u16::from(digit - b'0') * 40;
        line.send_press(digit, 8000 + first_packet, u32::from(first_packet) * 160);
    }
    assert_eq!(line.take_keys(), "48219307753546");
}

#[test]
fn press_is_one_key_whichever_methods_report_it_and_its_tone_is_muted() {
    let rng = &mut SmallRng::seed_from_u64(0);
    for (has_event, has_info) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut line = Line::new();
        let (mut sequences, mut timestamps) = (0.., (0..).step_by(160));
        for digit in POLICY_NUMBER.bytes() {
            let mut samples =
                crate::rtp::tones::tests::generate_tone(digit, 800, [1.; 2], [5000.; 2], rng);
            samples.extend([0xFF; 480]);
            for ((index, frame), timestamp) in (0..).zip(samples.chunks(160)).zip(&mut timestamps) {
                line.send_packet(PCMU, sequences.next().unwrap(), timestamp, frame);
                if has_event {
                    line.has_marker = index == 0;
                    let start = timestamp - 160 * u32::from(index);
                    line.send_packet(
                        EVENT,
                        sequences.next().unwrap(),
                        start,
                        &build_event(digit, index),
                    );
                }
                line.advance_ms(20);
            }
            if has_info {
                line.receiver
                    .handle_info_key(line.now, digit, &mut line.timeline);
            }
        }
        let frames = line.take_frames();
        let keys = frames
            .iter()
            .map(|frame| frame.keypad)
            .filter(|key| *key != 0);
        assert_eq!(Vec::from_iter(keys), POLICY_NUMBER.as_bytes());
        let loud_frames = frames.iter().filter(|frame| frame.audio != [0xFF; 160]);
        assert_eq!(loud_frames.count(), POLICY_NUMBER.len());
    }
}

#[test]
fn unpaced_or_jumping_stream_adds_a_bounded_number_of_frames() {
    for step in [1, 2000] {
        let mut line = Line::new();
        for index in 0..10_000u32 {
            let packet = RtpPacketBuilder::<&[u8], &[u8]>::new()
                .payload_type(PCMU)
                .sequence_number((index * step) as u16)
                .timestamp(index * step * 160)
                .payload(&[1; 160]);
            let packet = packet.write_vec().unwrap();
            line.receiver
                .handle_packet(line.now, &packet, &mut line.timeline);
        }
        assert!(line.take_frames().len() < 900);
    }
}

#[test]
fn loss_and_delay_around_a_press_do_not_lengthen_the_log() {
    for (start_line, _) in LINE_STATES {
        check_loss_and_delay_around_press(start_line);
    }
}

fn check_loss_and_delay_around_press(start_line: StartLine) {
    for (has_audio_in_press, first_index, lost_count, delay_ms) in (55..75).flat_map(|index| {
        [
            (true, index, 0, 180),
            (true, index, 3, 0),
            (true, index, 7, 180),
            (false, index, 0, 180),
            (false, index, 3, 180),
        ]
    }) {
        let (mut line, mut sequence) = (start_line(), 0);
        for index in 0..90u16 {
            let is_lost = (first_index..first_index + lost_count).contains(&index);
            let is_in_press = (60..67).contains(&index);
            line.advance_ms(if index == first_index { delay_ms } else { 20 });
            let event = build_event(b'1', index.wrapping_sub(60));
            let packets = [
                is_in_press.then_some((EVENT, 60, &event[..])),
                (has_audio_in_press || !is_in_press).then_some((PCMU, index, &[0xFE; 160][..])),
            ];
            for (payload_type, frame_index, payload) in packets.into_iter().flatten() {
                sequence += 1;
                if !is_lost {
                    line.send_packet(
                        payload_type,
                        sequence,
                        u32::from(frame_index) * 160,
                        payload,
                    );
                }
            }
        }
        let frames = line.take_frames();
        let case = format!("{has_audio_in_press} {first_index} {lost_count} {delay_ms}");
        assert_eq!(frames.len(), 90, "{case}");
        let lost_frames = frames
            .iter()
            .filter(|frame| frame.flags & CallerFrame::LOST != 0);
        assert!(lost_frames.count() >= lost_count.into(), "{case}");
    }
}

#[test]
fn delays_that_add_up_to_200_ms_of_silence_are_a_gap() {
    let mut line = Line::new();
    let summaries = [0, 1, 2].map(|index| {
        line.send_audio(2 * index, index.into(), 'a');
        line.send_packet(
            COMFORT_NOISE,
            2 * index + 1,
            u32::from(index + 1) * 160,
            &[60],
        );
        line.advance_ms(160);
        line.take_summary()
    });
    assert_eq!(
        summaries.map(|summary| summary.contains('!')),
        [false, false, true]
    );
}

#[test]
fn info_keys_keep_their_positions_in_a_loss() {
    let mut line = Line::new();
    line.receiver.depacketizer.is_source_continuous = true;
    line.send_audio(0, 0, 'a');
    for (key, delay_ms) in [(b'1', 0), (b'2', 60), (b'3', 100)] {
        line.advance_ms(delay_ms);
        (line.receiver).handle_info_key(line.now, key, &mut line.timeline);
    }
    line.send_audio(9, 9, 'b');
    line.receiver.flush_packets(line.now, &mut line.timeline);
    let frames = line.take_frames();
    let keys = frames.iter().map(|frame| frame.keypad).enumerate();
    assert_eq!(
        Vec::from_iter(keys.filter(|(_, key)| *key != 0)),
        [(1, b'1'), (4, b'2'), (9, b'3')]
    );
}

#[test]
fn info_key_follows_the_packets_that_wait_for_a_missing_one() {
    let mut line = Line::new();
    for index in [0, 2, 3] {
        line.send_audio(index, index.into(), 'a');
    }
    (line.receiver).handle_info_key(line.now, b'1', &mut line.timeline);
    line.send_audio(4, 4, 'b');
    let key_index = line
        .take_frames()
        .iter()
        .position(|frame| frame.keypad != 0);
    assert_eq!(key_index, Some(4));
}

#[test]
fn first_packet_of_an_adopted_call_confirms_no_earlier_silence() {
    for (is_mid_stream, delay_ms, expected) in [
        (true, 1000, ".!___a"),
        (true, 100, "a"),
        (false, 1000, ".+a"),
    ] {
        let mut line = Line::new();
        line.receiver = RtpReceiver::new(is_mid_stream);
        line.receiver.reorder_buffer.has_started = true;
        line.receiver.configure(line.now, [None, None], true);
        line.advance_ms(delay_ms);
        line.send_audio(500, 500, 'a');
        let summary = line.take_summary();
        assert!(summary.ends_with(expected), "{summary}");
        assert_eq!(summary.contains('_'), expected.contains('_'), "{summary}");
    }
}

/// Returns a line whose source has sent 1 s of silence, and then a frame of speech as packet 50.
fn start_continuous_speech() -> Line {
    let mut line = Line::new();
    for sequence in 0..50 {
        line.send_audio(sequence, sequence.into(), 'a');
    }
    line.send_packet(PCMU, 50, 50 * 160, &[b'0'; 160]);
    line.take_frames();
    line
}

#[test]
fn stall_of_a_continuous_source_in_speech_is_a_loss() {
    // The packets were delayed, or lost.
    for sequence in [51, 450] {
        let mut line = start_continuous_speech();
        line.advance_ms(8000);
        assert_eq!(line.take_summary(), "_".repeat(397));
        line.send_audio(sequence, sequence.into(), 'b');
        line.advance_ms(20);
        assert_eq!(line.take_summary().trim_start_matches('_'), "b");
    }
}

#[test]
fn stall_in_speech_becomes_silence_after_its_limit_or_a_complete_sender_report() {
    let mut line = start_continuous_speech();
    line.advance_ms(16_000);
    assert_eq!(line.take_summary(), "_".repeat(750) + &".".repeat(47));

    let mut line = start_continuous_speech();
    line.advance_ms(3000);
    (line.receiver).handle_sender_report(line.now, line.ssrc, 200 * 160, 51, &mut line.timeline);
    line.advance_ms(3000);
    assert_eq!(line.take_summary(), ".".repeat(297));
}

#[test]
fn audio_that_the_network_held_is_logged_however_much_of_its_stalls_was_filled() {
    for stall_durations_s in [&[10, 10][..], &[20], &[55], &[6; 8]] {
        let (mut line, mut sequence) = (Line::new(), 0);
        for duration_s in stall_durations_s {
            for (packet_count, interval_ms) in [(100, 20), (duration_s * 50, 0)] {
                for _ in 0..packet_count {
                    line.send_packet(PCMU, sequence, u32::from(sequence) * 160, &[b'0'; 160]);
                    line.advance_ms(interval_ms);
                    sequence += 1;
                }
                line.advance_ms(interval_ms.min(1) * duration_s * 1000);
            }
        }
        let logged_count = line.take_summary().matches('0').count();
        assert_eq!(logged_count, usize::from(sequence), "{stall_durations_s:?}");
    }
}

#[test]
fn timestamp_jumps_are_gaps_and_drop_no_audio() {
    let mut line = Line::new();
    for sequence in 0..500u16 {
        let timestamp = u32::from(sequence) * 160 + u32::from(sequence / 5) * 80_000;
        line.send_packet(PCMU, sequence, timestamp, &[b'0'; 160]);
        line.advance_ms(20);
    }
    let summary = line.take_summary();
    assert_eq!(summary.matches('0').count(), 500);
    assert_eq!(summary.matches("0_").count(), 99);
}

/// Sends a tone of 160 ms. Its first `split_index` packets go to one gateway, and the rest to an
/// adopter. Returns the keys that both logged, and whether the adopter logged a loss.
fn send_tone_across_move(split_index: u16) -> (String, bool) {
    let rng = &mut SmallRng::seed_from_u64(0);
    let samples = crate::rtp::tones::tests::generate_tone(b'5', 1280, [1.; 2], [5000.; 2], rng);
    let mut lines = [Line::new(), Line::new()];
    lines[1].receiver = RtpReceiver::new(true);
    for (index, frame) in (0..).zip(samples.chunks(160)) {
        let line = &mut lines[usize::from(index >= split_index)];
        line.send_packet(PCMU, index, u32::from(index) * 160, frame);
        line.advance_ms(20);
    }
    let frames = lines[1].take_frames();
    let mut keys = lines[0].take_keys();
    keys.extend(
        (frames.iter().filter(|frame| frame.keypad != 0)).map(|frame| frame.keypad as char),
    );
    (
        keys,
        frames
            .iter()
            .any(|frame| frame.flags & CallerFrame::LOST != 0),
    )
}

#[test]
fn tone_that_spans_a_move_is_one_key_or_a_gap() {
    for split_index in 0..8 {
        let (keys, has_loss) = send_tone_across_move(split_index);
        assert!(
            keys == "5" || (split_index < 2 && keys.is_empty() && has_loss),
            "{split_index}: {keys}"
        );
    }
}

#[test]
#[should_panic(expected = "neither gateway logged the key")]
fn known_issue_tone_that_starts_at_a_move_is_a_gap() {
    assert_eq!(
        send_tone_across_move(1).0,
        "5",
        "neither gateway logged the key"
    );
}

#[test]
fn stall_in_speech_is_a_loss_after_a_move() {
    let mut line = start_continuous_speech();
    assert!(line.receiver.is_silence_sent());
    line.receiver = RtpReceiver::new(true);
    line.receiver.assume_continuous_source();
    line.receiver.configure(line.now, [None, None], true);
    line.advance_ms(8000);
    assert!(
        !line.take_summary().contains('.'),
        "the adopter logged the stall as silence"
    );
}

#[test]
fn stall_of_a_continuous_source_directly_after_a_move_is_not_filled() {
    let mut line = Line::new();
    line.receiver.assume_continuous_source();
    line.send_audio(0, 0, 'a');
    line.advance_ms(400);
    assert_eq!(line.take_summary(), "a");
}

#[test]
fn delayed_packet_withholds_speech_until_its_backlog_arrives_or_the_delay_persists() {
    for (interval_ms, expected_count) in [(0, 4), (20, 18)] {
        let mut line = Line::new();
        line.send_audio(0, 0, 'a');
        line.advance_ms(120);
        let delayed_packets = (1..100).take_while(|sequence| {
            line.send_packet(PCMU, *sequence, u32::from(*sequence) * 160, &[0xFE; 160]);
            let is_withheld = line.receiver.may_withhold_speech(line.now);
            line.advance_ms(interval_ms);
            is_withheld
        });
        assert_eq!(delayed_packets.count(), expected_count, "{interval_ms}");
    }
}

#[test]
fn stall_before_a_new_legs_first_packet_withholds_speech_for_a_second() {
    let mut line = Line::new();
    line.receiver.assume_continuous_source();
    for (duration_ms, expected) in [(400, true), (800, false)] {
        line.advance_ms(duration_ms);
        assert_eq!(line.receiver.may_withhold_speech(line.now), expected);
    }
}

#[test]
fn frames_do_not_depend_on_the_first_packet_received() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let samples = Vec::from_iter((0..9600).map(|_| rng.random_range(0xF0..0xFF)));
    for packet_size in [80, 160, 240, 320] {
        for first_timestamp in [0, 37, 80, 1_000_111] {
            let cuts = [0, 1, 2].map(|skipped_count| {
                let mut line = Line::new();
                for (index, payload) in samples.chunks(packet_size).enumerate().skip(skipped_count)
                {
                    let timestamp = first_timestamp + (index * packet_size) as u32;
                    line.send_packet(PCMU, index as u16, timestamp, payload);
                    line.advance_ms(packet_size as u64 / 8);
                }
                line.timeline.flush_partial_frame();
                Vec::from_iter(line.take_frames().into_iter().map(|frame| frame.audio))
            });
            assert!(
                cuts.iter().all(|frames| cuts[0].ends_with(&frames[1..])),
                "packet_size {packet_size}"
            );
            let mut logged_samples = cuts[0].concat();
            assert!(packet_size % 160 != 0 || logged_samples == samples);
            logged_samples.retain(|sample| *sample != 0xFF);
            assert_eq!(logged_samples, samples);
        }
    }
}

#[test]
fn retransmitted_info_does_not_repeat_the_key_of_an_event() {
    let mut line = Line::new();
    line.send_press(b'5', 0, 0);
    line.advance_ms(1500);
    line.receiver
        .handle_info_key(line.now, b'5', &mut line.timeline);
    assert_eq!(line.take_keys(), "5");
}

/// Sends a frame for each `s` (speech) and `q` (quiet) of `pattern`, with consecutive sequence numbers.
/// `-` skips 300 ms and `=` 2 s, with the marker bit, and `_` 300 ms without it.
/// Returns whether the last skip was logged as a loss.
fn is_last_jump_lost(pattern: &str) -> bool {
    let (mut line, mut sequence, mut timestamp) = (Line::new(), 0, 0u32);
    for symbol in pattern.chars() {
        if "-=_".contains(symbol) {
            let duration_ms: u32 = if symbol == '=' { 2000 } else { 300 };
            line.take_frames();
            line.advance_ms(duration_ms.into());
            (line.has_marker, timestamp) = (symbol != '_', timestamp + 8 * duration_ms);
            continue;
        }
        let sample = if symbol == 's' { b'0' } else { 0xFE };
        line.send_packet(PCMU, sequence, timestamp, &[sample; 160]);
        line.advance_ms(20);
        (sequence, timestamp) = (sequence + 1, timestamp + 160);
    }
    line.take_summary().contains(['_', '!'])
}

#[test]
fn marker_bit_excuses_a_jump_only_where_the_source_suppresses_silence() {
    let [hangover, second, long_silence] = [10, 60, 160].map(|count| "q".repeat(count));
    for (pattern, expected) in [
        (format!("{second}ss-ss"), true),
        (format!("{second}-qq"), true),
        (format!("ss{hangover}=ss-ss"), true),
        (format!("{second}={long_silence}-qq"), true),
        (format!("ss{hangover}-ss{hangover}-ss"), false),
        (format!("ss{second}=ss{second}-ss"), false),
        (format!("{hangover}-ss-ss-ss"), false),
    ] {
        assert_eq!(is_last_jump_lost(&pattern), expected, "{pattern}");
    }
}

#[test]
fn short_loss_does_not_make_the_next_one_count_as_silence() {
    for pattern in ["_qq_ss", "-qq-ss", "ss-ss-ss", "ssqqqq=ss-ss-ss"] {
        assert!(is_last_jump_lost(&("q".repeat(60) + pattern)), "{pattern}");
    }
}

#[test]
fn delayed_duplicates_of_a_press_are_one_key() {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.send_press(b'4', 1, 160);
    line.send_press(b'4', 1, 160);
    assert_eq!(line.take_keys(), "4");
}

/// Sends 50 packets, of which every tenth is 120 ms late.
fn send_late_packets(mut line: Line) -> String {
    let mut sequences = Vec::from_iter(0..50);
    sequences
        .chunks_mut(10)
        .for_each(|chunk| chunk[1..8].rotate_left(1));
    for sequence in sequences {
        line.send_audio(sequence, sequence.into(), 'a');
    }
    line.take_summary()
}

#[test]
fn reorder_timeout_grows_after_a_late_packet() {
    assert_eq!(
        send_late_packets(start_line_after_losses())[10..],
        "a".repeat(40)
    );
}

type StartLine = fn() -> Line;
/// A line after and before its first losses, each with its longest wait in milliseconds.
const LINE_STATES: [(StartLine, u64); 2] = [(start_line_after_losses, 40), (Line::new, 200)];

fn start_line_after_losses() -> Line {
    let mut line = Line::new();
    line.receiver.reorder_buffer.extended_wait_count = 0;
    line
}

#[test]
fn first_late_packet_of_a_call_is_logged_in_order() {
    assert_eq!(send_late_packets(Line::new()), "a".repeat(50));
}

/// Sends the packets with `sequences`, which are speech from `first_speech_sequence` on.
fn send_reordered_speech(first_speech_sequence: u16, sequences: &[u16]) -> String {
    let mut line = Line::new();
    for &sequence in sequences {
        let sample = if sequence < first_speech_sequence {
            0xFE
        } else {
            b'0'
        };
        line.send_packet(PCMU, sequence, u32::from(sequence) * 160, &[sample; 160]);
        line.advance_ms(20);
    }
    line.take_summary()
}

#[test]
fn wait_for_a_missing_packet_is_extended_in_speech_but_not_at_its_onset() {
    let sequences = [0, 1, 2, 3, 5, 6, 7, 8, 9, 4];
    assert_eq!(send_reordered_speech(0, &sequences), "0".repeat(10));
    assert_eq!(send_reordered_speech(5, &sequences[..6]), "_00");
}

#[test]
fn wait_for_a_missing_packet_is_short_after_three_losses() {
    let mut line = Line::new();
    let mut loss_sequences = Vec::new();
    for sequence in (0..80).filter(|sequence| sequence % 20 != 1) {
        line.send_audio(sequence, sequence.into(), 'a');
        loss_sequences.extend(line.take_summary().contains('_').then_some(sequence));
    }
    assert_eq!(loss_sequences, [11, 31, 51, 63]);
}

#[test]
fn packet_that_misses_the_longest_wait_is_kept_once_with_the_index_of_its_loss() {
    let mut line = Line::new();
    for sequence in (0..5).chain(6..30).chain([5, 5, 4, 30]) {
        line.send_audio(
            sequence,
            sequence.into(),
            if sequence == 5 { 'b' } else { 'a' },
        );
    }
    let packets = line.timeline.late_packets.iter();
    assert_eq!(
        Vec::from_iter(packets.map(|(index, samples)| (*index, samples[0], samples.len()))),
        [(5, b'b', 160)]
    );
    assert_eq!(line.take_summary(), "aaaaa_".to_owned() + &"a".repeat(25));
}

#[test]
fn late_packet_of_hold_music_is_discarded() {
    let mut line = Line::new();
    line.receiver.set_hold(line.now, true, &mut line.timeline);
    for sequence in (0..5).chain(7..30).chain([5]) {
        line.send_audio(sequence, sequence.into(), 'm');
    }
    line.receiver.set_hold(line.now, false, &mut line.timeline);
    line.send_audio(6, 6, 'm');
    assert_eq!(line.timeline.late_packets, []);
}

#[test]
fn press_excuses_only_a_short_jump_of_a_continuous_source() {
    for (pause_frame_count, expects_loss) in [(5u32, false), (50, true)] {
        let mut line = Line::new();
        for sequence in 0..60 {
            line.send_audio(sequence, sequence.into(), 'a');
        }
        line.send_press(b'1', 60, 60 * 160);
        line.advance_ms(20 * u64::from(pause_frame_count));
        line.send_audio(65, 70 + pause_frame_count, 'b');
        assert_eq!(line.take_summary().contains('_'), expects_loss);
    }
}

#[test]
fn stall_in_speech_is_a_loss_for_2_s_after_a_move_on_a_suppressing_trunk() {
    let mut line = Line::new();
    line.receiver = RtpReceiver::new(true);
    line.receiver.assume_interrupted_speech();
    line.receiver.configure(line.now, [None, None], true);
    line.advance_ms(2100);
    assert_eq!(line.take_summary(), "_".repeat(100) + "...");
}

#[test]
fn stall_in_speech_is_a_loss_until_the_media_timeout_if_the_source_sends_all_its_silence() {
    let mut line = Line::new();
    for sequence in 0..150 {
        line.send_audio(sequence, sequence.into(), 'a');
    }
    line.send_packet(PCMU, 150, 150 * 160, &[b'0'; 160]);
    line.take_frames();
    line.advance_ms(50_000);
    assert_eq!(line.take_summary(), "_".repeat(2497));
}

/// A relay renumbers two talkspurts consecutively. Between them, each of `reports` has the frame index
/// and the packet count of a sender report. Returns whether a loss was logged.
fn is_relayed_loss_logged(reports: &[(u32, u32)]) -> bool {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.advance_ms(500);
    for &(frame_index, count) in reports {
        line.advance_ms(500);
        (line.receiver).handle_sender_report(
            line.now,
            line.ssrc,
            frame_index * 160,
            count,
            &mut line.timeline,
        );
    }
    line.send_audio(1, 100, 'b');
    line.take_summary().contains('!')
}

#[test]
fn sender_report_reveals_a_talkspurt_that_was_lost_before_a_relay() {
    assert!(is_relayed_loss_logged(&[(50, 1), (75, 16)]));
    assert!(!is_relayed_loss_logged(&[(50, 1), (75, 1)]));
    // The report has overtaken the second talkspurt.
    assert!(!is_relayed_loss_logged(&[(50, 1), (115, 16)]));
}

#[test]
#[should_panic(expected = "the lost talkspurt was logged as silence")]
fn known_issue_talkspurt_that_was_lost_before_a_relay_is_a_gap_without_reports() {
    assert!(
        is_relayed_loss_logged(&[]),
        "the lost talkspurt was logged as silence"
    );
}

#[test]
fn stall_in_speech_is_a_loss_for_over_15_s_after_a_move() {
    for packet_count in [0, 10] {
        let mut line = Line::new();
        line.receiver = RtpReceiver::new(true);
        line.receiver.assume_continuous_source();
        line.receiver.assume_all_silence_sent();
        line.receiver.assume_interrupted_speech();
        line.receiver.configure(line.now, [None, None], true);
        for sequence in 0..packet_count {
            line.send_packet(PCMU, sequence, u32::from(sequence) * 160, &[b'0'; 160]);
            line.advance_ms(20);
        }
        line.advance_ms(20_000);
        assert!(
            !line.take_summary().contains('.'),
            "the adopter logged the stall as silence"
        );
    }
}

#[test]
fn key_after_a_loss_is_logged_without_the_extended_wait() {
    let mut line = Line::new();
    line.send_audio(0, 0, 'a');
    line.send_audio(2, 2, 'c');
    line.send_packet(EVENT, 3, 3 * 160, &build_event(b'5', 0));
    line.advance_ms(20);
    assert_eq!(line.take_summary(), "a_c");
    assert_eq!(line.take_keys(), "5");
}

#[test]
fn stop_without_comfort_noise_is_a_stall_if_the_source_announces_its_pauses() {
    for (announcements, expects_silence) in [
        (&[true][..], false),
        (&[false], true),
        (&[true, false], true),
    ] {
        let (mut line, mut sequences, mut frame_index) = (Line::new(), 0.., 0);
        for is_announced in announcements {
            line.send_audio(sequences.next().unwrap(), frame_index, 'a');
            if *is_announced {
                line.send_packet(
                    COMFORT_NOISE,
                    sequences.next().unwrap(),
                    (frame_index + 1) * 160,
                    &[60],
                );
            }
            line.advance_ms(3000);
            frame_index += 151;
        }
        line.send_audio(sequences.next().unwrap(), frame_index, 'b');
        line.take_frames();
        line.advance_ms(1500);
        assert_eq!(
            line.take_summary().contains('.'),
            expects_silence,
            "{announcements:?}"
        );
    }
}

/// The source has sent under 3 s of silence, which could be a hangover.
#[test]
#[should_panic(expected = "the adopter logged the stall as silence")]
fn known_issue_stall_in_speech_is_a_loss_for_over_15_s_before_a_long_silence() {
    let mut line = Line::new();
    line.receiver = RtpReceiver::new(true);
    line.receiver.assume_continuous_source();
    line.receiver.assume_interrupted_speech();
    line.receiver.configure(line.now, [None, None], true);
    line.advance_ms(20_000);
    assert!(
        !line.take_summary().contains('.'),
        "the adopter logged the stall as silence"
    );
}
