use kiln_protocol::FRAME_DURATION;
use kiln_protocol::frame::CallerFrame;
use rtp_types::RtpPacketBuilder;

use super::*;
use crate::rtp::{CryptoSuite, PCMU, RemoteMedia, SrtpKey};

const NEGOTIATED: &str = "192.0.2.9:4000";
const TRANSLATED: &str = "192.0.2.9:5000";
const SAME_HOST_STRANGER: &str = "192.0.2.9:6000";
const STRANGER: &str = "198.51.100.1:4000";

struct TestCall {
    session: RtpSession,
    timeline: Timeline,
    now: Timestamp,
    sequence: u16,
    sent_packets: Vec<(String, Vec<u8>)>,
}

fn build_parameters() -> RtpParameters {
    RtpParameters {
        remote: Some(RemoteMedia::for_plain_audio(NEGOTIATED.parse().unwrap())),
        local_key: None,
        remote_key: None,
        is_established: true,
        is_adopted: false,
        is_answer_pending: false,
        is_source_continuous: false,
        sends_all_silence: false,
        confirmed_source: None,
        sends_silence: true,
    }
}

fn build_packet(sequence: u16, sample: u8) -> Vec<u8> {
    RtpPacketBuilder::<&[u8], &[u8]>::new()
        .payload_type(PCMU)
        .sequence_number(sequence)
        .timestamp(u32::from(sequence) * 160)
        .payload(&[sample; 160])
        .write_vec()
        .unwrap()
}

impl TestCall {
    fn new(parameters: RtpParameters) -> Self {
        let now = Timestamp::from_millis(1000);
        Self {
            session: RtpSession::new(now, 0, 0, parameters),
            timeline: Timeline::default(),
            now,
            sequence: 0,
            sent_packets: Vec::new(),
        }
    }

    fn receive_packet(&mut self, source: &str, packet: &[u8]) {
        (self.session).handle_packet(
            self.now,
            source.parse().unwrap(),
            packet,
            &mut self.timeline,
        );
    }

    /// For each frame, each of `sources` sends a packet of its sample.
    fn run_frames(&mut self, frame_count: usize, sources: &[(&str, u8)]) {
        for _ in 0..frame_count {
            for (source, sample) in sources {
                self.receive_packet(source, &build_packet(self.sequence, *sample));
            }
            self.sequence += 1;
            self.now += FRAME_DURATION;
            let send = &mut |datagram: Datagram| {
                (self.sent_packets)
                    .push((datagram.destination.to_string(), datagram.bytes.to_vec()))
            };
            (self
                .session
                .handle_timeout(self.now, &mut self.timeline, send))
            .unwrap();
        }
    }

    fn take_samples(&mut self) -> Vec<u8> {
        let samples = self.timeline.drain_frames().map(|frame| frame.audio[0]);
        samples.filter(|sample| *sample != 0xFF).collect()
    }

    fn has_sent_to(&self, address: &str) -> bool {
        self.sent_packets
            .iter()
            .any(|(destination, _)| destination == address)
    }
}

#[test]
fn translated_source_is_heard_from_its_first_packet_and_is_never_replaced_by_a_stranger() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(20, &[(STRANGER, 66)]);
    call.run_frames(20, &[(STRANGER, 66), (TRANSLATED, 1)]);
    call.run_frames(50, &[(STRANGER, 66), (SAME_HOST_STRANGER, 67)]);
    assert_eq!(call.take_samples(), [1; 20]);
    assert!(call.has_sent_to(TRANSLATED) && call.has_sent_to(NEGOTIATED));
    assert!(!call.has_sent_to(STRANGER) && !call.has_sent_to(SAME_HOST_STRANGER));
}

#[test]
fn stranger_who_sends_first_is_not_heard() {
    for (carrier_source, expected_count) in [(NEGOTIATED, 20), (TRANSLATED, 0)] {
        let mut call = TestCall::new(build_parameters());
        call.run_frames(5, &[(SAME_HOST_STRANGER, 66)]);
        call.run_frames(20, &[(SAME_HOST_STRANGER, 66), (carrier_source, 1)]);
        assert_eq!(call.take_samples(), vec![1; expected_count]);
        assert!(!call.has_sent_to(SAME_HOST_STRANGER));
    }
}

#[test]
fn negotiated_address_replaces_a_translated_one_permanently() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(20, &[(TRANSLATED, 66)]);
    call.take_samples();
    call.run_frames(1, &[(NEGOTIATED, 1)]);
    call.session.reconfigure(call.now, build_parameters());
    call.run_frames(50, &[(TRANSLATED, 66)]);
    assert_eq!(call.take_samples(), [1]);
}

#[test]
fn silence_is_sent_in_real_time_except_during_a_reply() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(50, &[]);
    assert_eq!(std::mem::take(&mut call.sent_packets).len(), 50);
    for _ in 0..10 {
        call.session.play_frame(call.now, &[9; 160], &mut |_| {});
        call.run_frames(1, &[]);
    }
    assert_eq!(call.sent_packets, []);
    call.run_frames(10, &[]);
    assert_eq!(std::mem::take(&mut call.sent_packets).len(), 7);
    call.session.set_sending(false);
    call.run_frames(10, &[]);
    assert_eq!(call.sent_packets, []);
}

#[test]
fn first_sound_after_silence_is_sent_within_a_frame_of_its_timestamp() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(5, &[]);
    let now = call.session.get_last_frame_time() + Duration::from_millis(75);
    call.session.play_frame(now, &[9; 160], &mut |_| {});
    assert!(now - call.session.get_last_frame_time() < FRAME_DURATION);
}

#[test]
fn sound_after_a_gap_of_over_60_ms_never_has_the_next_timestamp() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(5, &[]);
    let now = call.session.get_last_frame_time();
    call.session.play_frame(now, &[9; 160], &mut |_| {});
    let frame_time = call.session.get_last_frame_time();
    (call.session).play_frame(now + Duration::from_millis(85), &[9; 160], &mut |_| {});
    assert!(call.session.get_last_frame_time() > frame_time + FRAME_DURATION);
}

#[test]
fn encrypted_packets_that_precede_a_late_answer_are_logged_or_are_a_gap() {
    for answer_has_their_key in [true, false] {
        let [key, other_key] = [(); 2].map(|()| SrtpKey::generate(CryptoSuite::Tag80));
        let mut parameters = RtpParameters {
            local_key: Some(other_key.clone()),
            is_established: false,
            is_adopted: true,
            ..build_parameters()
        };
        let (mut call, mut encryptor) = (TestCall::new(parameters.clone()), key.create_context());
        for sequence in 0..11 {
            call.receive_packet(
                NEGOTIATED,
                &encryptor.encrypt_rtp(&build_packet(sequence, 1)).unwrap(),
            );
            call.run_frames(1, &[]);
        }
        parameters.remote_key = Some(if answer_has_their_key { key } else { other_key });
        parameters.is_established = true;
        call.session.reconfigure(call.now, parameters);
        call.session.set_hold(call.now, false, &mut call.timeline);
        call.run_frames(1, &[]);
        let frames = call
            .timeline
            .drain_frames()
            .map(|frame| (frame.audio[0], frame.flags));
        let expected = if answer_has_their_key {
            (1, 0)
        } else {
            (0xFF, CallerFrame::LOST)
        };
        assert_eq!(Vec::from_iter(frames), [expected; 11]);
    }
}

#[test]
fn loss_is_attributed_to_the_gateway_only_after_it_drops_a_packet() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(10, &[(NEGOTIATED, 1)]);
    call.run_frames(3, &[]);
    call.receive_packet(NEGOTIATED, &[0; 20]);
    call.run_frames(10, &[(NEGOTIATED, 1)]);
    assert!(!call.session.may_have_caused_loss(call.now, 0));
    for sequence in call.sequence..10_000 {
        call.receive_packet(NEGOTIATED, &build_packet(sequence, 1));
    }
    for socket_drop_count in [0, 1] {
        for expected in [true, true, false] {
            let actual = call
                .session
                .may_have_caused_loss(call.now, socket_drop_count);
            assert_eq!(actual, expected);
            call.now += DROP_ATTRIBUTION_PERIOD / 2;
        }
    }
}

#[test]
fn packet_on_its_way_to_the_ring_is_no_drop() {
    let mut call = TestCall::new(build_parameters());
    for socket_drop_count in [u32::MAX, 0] {
        assert!(!(call.session).may_have_caused_loss(call.now, socket_drop_count));
    }
}

impl TestCall {
    /// Receives a report that ends `unreported_count` packets before the last one sent.
    fn receive_report(&mut self, unreported_count: i16, lost_count: u32) {
        self.receive_packet(NEGOTIATED, &self.build_report(unreported_count, lost_count));
    }

    fn build_report(&self, unreported_count: i16, lost_count: u32) -> [u8; 56] {
        use rtcp_types::prelude::*;
        use rtcp_types::{ReceiverReport, ReportBlock};

        let mut packets = self.sent_packets.iter().map(|(_, packet)| packet);
        let last = packets.rfind(|packet| !RTCP_PACKET_TYPES.contains(&packet[1]));
        let last = RtpPacket::parse(last.unwrap()).unwrap();
        let sequence = last
            .sequence_number()
            .wrapping_add_signed(-unreported_count);
        let block = ReportBlock::builder(last.ssrc())
            .extended_sequence_number(sequence.into())
            .cumulative_lost(lost_count);
        let mut report = [0; 56];
        ReceiverReport::builder(0)
            .add_report_block(ReportBlock::builder(!last.ssrc()).cumulative_lost(999))
            .add_report_block(block)
            .write_into(&mut report)
            .unwrap();
        report
    }

    /// Returns the flags of each frame that has any.
    fn take_flags(&mut self) -> Vec<u8> {
        let flags = self.timeline.drain_frames().map(|frame| frame.flags);
        flags.filter(|flags| *flags != 0).collect()
    }
}

#[test]
fn reception_report_flags_a_burst_or_a_high_rate_of_playout_loss() {
    for (lost_counts, expected) in [
        ([0, 9, 9], [false, false, false]),
        ([0, 10, 10], [false, true, false]),
        // Nothing shows that these losses are scattered.
        ([12, 26, 42], [true, true, true]),
        ([50, 100, 150], [true, true, true]),
        ([0, 0xFF_FFFF, 0], [false, false, false]),
        // An earlier burst is no steady loss.
        ([0, 50, 75], [false, true, true]),
        // The carrier has reset its count.
        ([50, 50, 25], [true, false, true]),
    ] {
        let mut call = TestCall::new(build_parameters());
        let actual = lost_counts.map(|lost_count| {
            call.run_frames(250, &[(NEGOTIATED, 1)]);
            call.receive_report(0, lost_count);
            call.run_frames(1, &[(NEGOTIATED, 1)]);
            (call.take_flags().iter()).any(|flags| flags & CallerFrame::PLAYOUT_LOSS != 0)
        });
        assert_eq!(actual, expected, "{lost_counts:?}");
    }
}

#[test]
fn steady_playout_loss_is_excused_as_far_as_the_uplink_has_scattered_loss() {
    let mut call = TestCall::new(build_parameters());
    let actual = [12, 26, 42, 71].map(|lost_count| {
        for index in 0..250 {
            call.run_frames(1, &[(NEGOTIATED, 1)][..usize::from(index % 20 != 1)]);
        }
        call.receive_report(0, lost_count);
        call.run_frames(1, &[(NEGOTIATED, 1)]);
        (call.take_flags().iter()).any(|flags| flags & CallerFrame::PLAYOUT_LOSS != 0)
    });
    assert_eq!(actual, [true, false, false, true]);
}

#[test]
fn reception_reports_that_stop_advancing_are_a_playout_loss() {
    let mut call = TestCall::new(build_parameters());
    for unreported_count in [0, 250] {
        call.run_frames(250, &[(NEGOTIATED, 1)]);
        call.receive_report(unreported_count, 0);
    }
    call.run_frames(1, &[(NEGOTIATED, 1)]);
    assert_eq!(
        call.take_flags(),
        [CallerFrame::PLAYOUT_REPORTED, CallerFrame::PLAYOUT_LOSS]
    );
}

#[test]
fn only_a_current_reception_report_confirms_playout() {
    for (unreported_count, expected_count) in [(0, 1), (50, 1), (60, 0), (200, 0), (-1, 0)] {
        let mut call = TestCall::new(build_parameters());
        call.run_frames(250, &[(NEGOTIATED, 1)]);
        call.receive_report(unreported_count, 0);
        call.run_frames(5, &[(NEGOTIATED, 1)]);
        let expected = vec![CallerFrame::PLAYOUT_REPORTED; expected_count];
        assert_eq!(
            call.take_flags(),
            expected,
            "unreported_count {unreported_count}"
        );
    }
}

#[test]
fn reception_report_skips_lost_frames_and_expires() {
    for (lost_frame_count, expected_count) in [(5, 1), (60, 0)] {
        let mut call = TestCall::new(build_parameters());
        call.run_frames(250, &[(NEGOTIATED, 1)]);
        call.receive_report(0, 0);
        call.run_frames(lost_frame_count, &[]);
        call.run_frames(5, &[(NEGOTIATED, 1)]);
        let expected = [
            vec![CallerFrame::LOST; lost_frame_count],
            vec![CallerFrame::PLAYOUT_REPORTED; expected_count],
        ];
        assert_eq!(call.take_flags(), expected.concat());
    }
}

#[test]
fn first_reception_report_after_a_move_does_not_confirm_the_handover() {
    let mut call = TestCall::new(RtpParameters {
        is_adopted: true,
        ..build_parameters()
    });
    for loss_flag in [CallerFrame::PLAYOUT_LOSS, 0] {
        call.run_frames(250, &[(NEGOTIATED, 1)]);
        call.receive_report(0, 0);
        call.run_frames(1, &[(NEGOTIATED, 1)]);
        assert_eq!(
            call.take_flags(),
            [CallerFrame::PLAYOUT_REPORTED | loss_flag]
        );
    }
}

fn build_parameters_for(address: &str, is_on_hold: bool) -> RtpParameters {
    let remote = RemoteMedia {
        is_on_hold,
        ..RemoteMedia::for_plain_audio(address.parse().unwrap())
    };
    RtpParameters {
        remote: Some(remote),
        ..build_parameters()
    }
}

#[test]
fn previous_address_is_heard_until_the_new_one_sends_or_the_overlap_ends() {
    const MOVED: &str = "192.0.2.10:4000";
    for (was_on_hold, has_new_packet, expected_count) in
        [(false, true, 5), (false, false, 100), (true, false, 0)]
    {
        let mut call = TestCall::new(build_parameters_for(NEGOTIATED, was_on_hold));
        call.run_frames(5, &[(NEGOTIATED, 1)]);
        (call.session).reconfigure(call.now, build_parameters_for(MOVED, false));
        call.run_frames(5, &[(STRANGER, 66), (NEGOTIATED, 2)]);
        call.run_frames(has_new_packet.into(), &[(MOVED, 3)]);
        call.run_frames(150, &[(NEGOTIATED, 2)]);
        let expected = [
            vec![1; 5],
            vec![2; expected_count],
            vec![3; has_new_packet.into()],
        ];
        assert_eq!(call.take_samples(), expected.concat());
    }
}

fn build_secure_parameters(remote_key: &SrtpKey) -> RtpParameters {
    RtpParameters {
        local_key: Some(SrtpKey {
            suite: CryptoSuite::Tag80,
            key_and_salt: [1; 30],
        }),
        remote_key: Some(remote_key.clone()),
        ..build_parameters()
    }
}

impl TestCall {
    fn receive_encrypted(
        &mut self,
        encryptor: &mut webrtc_srtp::context::Context,
        sequence: u16,
        sample: u8,
    ) {
        let packet = encryptor.encrypt_rtp(&build_packet(sequence, sample));
        self.receive_packet(NEGOTIATED, &packet.unwrap());
        self.run_frames(3, &[]);
    }
}

#[test]
fn previous_key_is_accepted_until_the_new_one_is_used() {
    let keys = [(); 2].map(|()| SrtpKey::generate(CryptoSuite::Tag80));
    let mut encryptors = keys.each_ref().map(SrtpKey::create_context);
    let mut call = TestCall::new(build_secure_parameters(&keys[0]));
    call.receive_encrypted(&mut encryptors[0], 0, 1);
    (call.session).reconfigure(call.now, build_secure_parameters(&keys[1]));
    for (key_index, sequence, sample) in [(0, 1, 2), (1, 2, 3), (0, 3, 66)] {
        call.receive_encrypted(&mut encryptors[key_index], sequence, sample);
    }
    assert_eq!(call.take_samples(), [1, 2, 3]);
}

#[test]
fn encrypted_stream_is_heard_if_its_packets_before_the_first_wrap_are_lost() {
    let key = SrtpKey::generate(CryptoSuite::Tag80);
    let (mut call, mut encryptor) = (
        TestCall::new(build_secure_parameters(&key)),
        key.create_context(),
    );
    encryptor.encrypt_rtp(&build_packet(u16::MAX, 1)).unwrap();
    call.receive_encrypted(&mut encryptor, 0, 2);
    call.receive_encrypted(&mut encryptor, 1, 3);
    assert_eq!(call.take_samples(), [2, 3]);
}

#[test]
fn encrypted_stream_is_heard_after_a_sequence_reset() {
    let key = SrtpKey::generate(CryptoSuite::Tag80);
    let mut call = TestCall::new(build_secure_parameters(&key));
    call.receive_encrypted(&mut key.create_context(), 1000, 1);
    let mut encryptor = key.create_context();
    call.receive_encrypted(&mut encryptor, 10, 2);
    call.receive_encrypted(&mut encryptor, 11, 3);
    assert_eq!(
        call.take_samples(),
        [1, 2, 3],
        "the packets after the reset were dropped"
    );
}

/// Returns a call that received 10 frames of `sample` during a transfer that then failed.
fn run_failed_transfer(is_held_by_carrier: bool, sample: u8) -> TestCall {
    let mut call = TestCall::new(build_parameters_for(NEGOTIATED, is_held_by_carrier));
    call.session.set_hold(call.now, true, &mut call.timeline);
    call.run_frames(10, &[(NEGOTIATED, sample)]);
    call.session.reconfigure(call.now, build_parameters());
    call.session.set_hold(call.now, false, &mut call.timeline);
    call
}

#[test]
fn speech_during_a_failed_transfer_is_a_gap_unless_the_carrier_held_the_call() {
    for (is_held_by_carrier, sample, expects_gap) in
        [(false, 1, true), (false, 0xFE, false), (true, 1, false)]
    {
        let mut call = run_failed_transfer(is_held_by_carrier, sample);
        let mut frames = call.timeline.drain_frames();
        assert_eq!(
            frames.any(|frame| frame.flags & CallerFrame::LOST != 0),
            expects_gap
        );
    }
}

#[test]
fn speech_during_a_transfer_is_logged_and_hold_music_is_not() {
    let samples = run_failed_transfer(false, 1).take_samples();
    assert_eq!(samples, [1; 10], "the speech was discarded");
    assert_eq!(run_failed_transfer(true, 1).take_samples(), [0u8; 0]);
}

#[test]
fn transfer_has_one_hold_frame_for_each_20_ms_with_or_without_packets() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(10, &[(NEGOTIATED, 1)]);
    call.take_samples();
    call.session.set_hold(call.now, true, &mut call.timeline);
    for index in 0..200 {
        call.run_frames(1, &[(NEGOTIATED, 2)][..usize::from(index % 100 < 50)]);
        call.timeline.handle_timeout(call.now);
    }
    let frames = Vec::from_iter(call.timeline.drain_frames());
    assert!(
        frames
            .iter()
            .all(|frame| frame.flags & CallerFrame::ON_HOLD != 0)
    );
    assert!((195..=200).contains(&frames.len()), "{}", frames.len());
    let talkspurts = frames.split(|frame| frame.audio[0] != 2).map(<[_]>::len);
    assert_eq!(
        Vec::from_iter(talkspurts.filter(|length| *length > 0)),
        [50, 50]
    );
}

#[test]
fn packets_that_precede_the_answer_to_a_first_offer_are_logged() {
    let mut call = TestCall::new(RtpParameters {
        remote: None,
        is_established: false,
        ..build_parameters()
    });
    call.session.set_hold(call.now, false, &mut call.timeline);
    call.run_frames(75, &[(STRANGER, 66), (NEGOTIATED, 1)]);
    call.session.reconfigure(call.now, build_parameters());
    call.session.set_hold(call.now, false, &mut call.timeline);
    call.run_frames(1, &[(NEGOTIATED, 1)]);
    let frames = call.timeline.drain_frames();
    assert_eq!(
        Vec::from_iter(frames.map(|frame| (frame.audio[0], frame.flags))),
        [(1, 0); 76]
    );
}

impl TestCall {
    fn apply_parameters(&mut self, parameters: RtpParameters) {
        self.session.reconfigure(self.now, parameters);
        self.session
            .set_hold(self.now, self.session.is_on_hold(), &mut self.timeline);
    }
}

#[test]
fn packets_that_precede_the_answer_that_ends_a_hold_are_logged() {
    const MOVED: &str = "192.0.2.10:4000";
    for (address, stays_on_hold, expected_count) in [
        (NEGOTIATED, false, 26),
        (MOVED, false, 26),
        (NEGOTIATED, true, 0),
    ] {
        let mut call = TestCall::new(build_parameters());
        call.apply_parameters(build_parameters_for(NEGOTIATED, true));
        let hold_sample = if address == MOVED { 66 } else { 0xFF };
        call.run_frames(100, &[(NEGOTIATED, hold_sample)]);
        call.apply_parameters(RtpParameters {
            is_answer_pending: true,
            ..build_parameters_for(NEGOTIATED, true)
        });
        call.run_frames(25, &[(STRANGER, 67), (address, 1)]);
        call.apply_parameters(build_parameters_for(address, stays_on_hold));
        call.run_frames(1, &[(address, 1)]);
        assert_eq!(call.take_samples(), vec![1; expected_count]);
    }
}

#[test]
fn sound_that_starts_just_before_the_end_of_a_hold_is_a_gap() {
    for (pause_frame_count, sound_frame_count, expects_gap) in [
        (10, 15, true),
        (0, 15, false),
        (10, 100, false),
        (10, 0, false),
    ] {
        let mut call = TestCall::new(build_parameters());
        call.apply_parameters(build_parameters_for(NEGOTIATED, true));
        call.run_frames(100, &[(NEGOTIATED, 2)]);
        call.run_frames(pause_frame_count, &[(NEGOTIATED, 0xFE)]);
        call.run_frames(sound_frame_count, &[(NEGOTIATED, 1)]);
        call.apply_parameters(build_parameters());
        let has_gap = call.take_flags().contains(&CallerFrame::LOST);
        assert_eq!(
            has_gap, expects_gap,
            "{pause_frame_count}, {sound_frame_count}"
        );
    }
}

/// Ends a hold of `hold_sample` by an answer that follows `frame_count` frames of `sample`.
/// Returns the number of frames with a sound, which must all be on hold, and whether a gap was logged.
fn answer_late(hold_sample: u8, sample: u8, frame_count: usize) -> (usize, bool) {
    let mut call = TestCall::new(build_parameters());
    call.apply_parameters(build_parameters_for(NEGOTIATED, true));
    call.run_frames(100, &[(NEGOTIATED, hold_sample)]);
    call.apply_parameters(RtpParameters {
        is_answer_pending: true,
        ..build_parameters_for(NEGOTIATED, true)
    });
    call.run_frames(frame_count, &[(NEGOTIATED, sample)]);
    call.apply_parameters(build_parameters());
    call.run_frames(5, &[(NEGOTIATED, 0xFF)]);
    let frames = Vec::from_iter(call.timeline.drain_frames());
    let loss_flags = CallerFrame::LOST | CallerFrame::REVEALS_LOSS;
    let sounds = frames.iter().filter(|frame| frame.audio[0] != 0xFF);
    assert!(
        sounds
            .clone()
            .all(|frame| frame.flags & CallerFrame::ON_HOLD != 0)
    );
    (
        sounds.count(),
        frames.iter().any(|frame| frame.flags & loss_flags != 0),
    )
}

#[test]
fn hold_audio_before_an_answer_is_no_speech_and_is_a_gap_if_the_ack_may_have_been_lost() {
    assert_eq!(answer_late(0xFF, 0xFF, 50), (0, false));
    assert_eq!(answer_late(2, 2, 10), (0, false));
    assert_eq!(answer_late(2, 1, 25), (25, true));
}

#[test]
fn sound_before_the_answer_that_ends_a_silent_hold_is_logged_but_enters_no_turn() {
    for frame_count in [5, 25, 100] {
        assert_eq!(answer_late(0xFF, 2, frame_count), (frame_count, true));
    }
}

#[test]
fn adopter_hears_another_port_only_with_the_confirmed_ssrc() {
    let mut call = TestCall::new(build_parameters());
    for _ in 0..2 {
        assert!(call.session.poll_confirmed_source().is_none());
        call.receive_packet(NEGOTIATED, &{
            let mut packet = build_packet(call.sequence, 0xFE);
            packet[3] = (call.sequence / 100) as u8;
            packet
        });
        call.run_frames(100, &[]);
    }
    let confirmed = call.session.poll_confirmed_source().unwrap();
    assert!(call.session.poll_confirmed_source().is_none());
    for (ssrc, expected_count) in [(confirmed.ssrc, 20), (!confirmed.ssrc, 0)] {
        let mut call = TestCall::new(RtpParameters {
            is_adopted: true,
            confirmed_source: Some(ConfirmedSource { ssrc, ..confirmed }),
            ..build_parameters()
        });
        call.run_frames(20, &[(TRANSLATED, 1)]);
        assert_eq!(call.take_samples(), vec![1; expected_count]);
    }
}

#[test]
fn negotiated_address_starts_with_a_gap_after_another_port() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(20, &[(SAME_HOST_STRANGER, 66)]);
    call.run_frames(20, &[(NEGOTIATED, 1)]);
    assert_eq!(call.take_flags(), [CallerFrame::LOST; 30]);
}

#[test]
#[should_panic(expected = "the stranger was logged")]
fn known_issue_other_port_is_heard_until_the_negotiated_address_sends() {
    let mut call = TestCall::new(build_parameters());
    call.run_frames(20, &[(SAME_HOST_STRANGER, 66)]);
    call.run_frames(20, &[(NEGOTIATED, 1)]);
    assert_eq!(call.take_samples(), [1; 20], "the stranger was logged");
}

#[test]
fn key_during_a_transfer_is_logged_on_hold_unless_the_carrier_holds_the_call() {
    for (is_held_by_carrier, frame_count) in [(false, 10), (false, 0), (true, 10)] {
        let mut call = TestCall::new(build_parameters_for(NEGOTIATED, is_held_by_carrier));
        call.session.set_hold(call.now, true, &mut call.timeline);
        (call.session).handle_info_key(call.now, b'5', &mut call.timeline);
        call.run_frames(frame_count, &[(NEGOTIATED, 1)]);
        call.timeline.handle_timeout(call.now);
        let keys = (call.timeline.drain_frames())
            .filter(|frame| frame.keypad != 0)
            .map(|frame| (frame.keypad, frame.flags & CallerFrame::ON_HOLD));
        let expected = (!is_held_by_carrier).then_some((b'5', CallerFrame::ON_HOLD));
        assert_eq!(Vec::from_iter(keys), expected.as_slice());
    }
}

#[test]
#[should_panic(expected = "the announcement was stored")]
fn known_issue_announcement_before_a_slow_answer_is_not_stored() {
    assert_eq!(answer_late(2, 2, 100).0, 0, "the announcement was stored");
}

#[test]
fn reception_report_counts_from_any_port_of_the_carrier_and_anywhere_in_a_compound_packet() {
    let sender_report = [&[0x80, 200, 0, 6][..], &[0; 24]].concat();
    for (source, prefix, expected) in [
        (TRANSLATED, &[][..], true),
        (NEGOTIATED, &sender_report, true),
        (STRANGER, &[], false),
    ] {
        let mut call = TestCall::new(build_parameters());
        call.run_frames(250, &[(NEGOTIATED, 1)]);
        call.receive_packet(source, &[prefix, &call.build_report(0, 20)].concat());
        call.run_frames(1, &[(NEGOTIATED, 1)]);
        let has_loss =
            (call.take_flags().iter()).any(|flags| flags & CallerFrame::PLAYOUT_LOSS != 0);
        assert_eq!(has_loss, expected, "{source}");
    }
}

#[test]
fn empty_frames_tell_a_ringing_transfer_from_a_hold_by_the_carrier() {
    for (is_held_by_carrier, expected) in [(false, CallerFrame::SUPPRESSED), (true, 0)] {
        let mut call = TestCall::new(build_parameters_for(NEGOTIATED, is_held_by_carrier));
        call.session.set_hold(call.now, true, &mut call.timeline);
        call.timeline.handle_timeout(call.now);
        call.run_frames(10, &[(NEGOTIATED, 0xFF)]);
        let mut flags = Vec::from_iter(
            call.take_flags()
                .iter()
                .map(|flags| flags & CallerFrame::SUPPRESSED),
        );
        flags.dedup();
        assert_eq!(flags, [expected]);
    }
}

#[test]
fn hold_without_packets_is_no_loss_if_they_resume_before_the_answer() {
    for (hold_frame_count, early_frame_count) in [(150, 1), (150, 25), (400, 1), (400, 25)] {
        let mut call = TestCall::new(build_parameters());
        call.run_frames(100, &[(NEGOTIATED, 0xFF)]);
        call.apply_parameters(build_parameters_for(NEGOTIATED, true));
        call.run_frames(hold_frame_count, &[]);
        call.apply_parameters(RtpParameters {
            is_answer_pending: true,
            ..build_parameters_for(NEGOTIATED, true)
        });
        for index in 0..50 {
            if index == early_frame_count {
                call.apply_parameters(build_parameters());
            }
            // Only the timestamp has advanced during the hold.
            let mut packet = build_packet(call.sequence, 0xFF);
            packet[2..4].copy_from_slice(&u16::to_be_bytes(100 + index));
            call.receive_packet(NEGOTIATED, &packet);
            call.run_frames(1, &[]);
        }
        let loss_flags = CallerFrame::LOST | CallerFrame::REVEALS_LOSS;
        let has_loss = (call.take_flags().iter()).any(|flags| flags & loss_flags != 0);
        assert!(!has_loss, "{hold_frame_count}, {early_frame_count}");
    }
}
