use std::collections::VecDeque;

use kiln_protocol::FRAME_DURATION;
use kiln_protocol::frame::CallerFrame;
use serde_json::json;

use super::*;
use crate::fuzz::generate_mutations;

const QUIET: [u8; 2] = [0xFE, 0x7E];
const SPEECH: [u8; 2] = [0xA0, 0x20];

/// A stream whose peer echoes each mark after `echo_delay`.
struct TestStream {
    protocol: StreamProtocol,
    timeline: Timeline,
    now: Timestamp,
    chunk_count: u32,
    echo_delay: Duration,
    marks: VecDeque<(Timestamp, String)>,
}

impl TestStream {
    fn new() -> Self {
        Self {
            protocol: StreamProtocol::new(Timestamp::ZERO, "MZ1"),
            timeline: Timeline::default(),
            now: Timestamp::ZERO,
            chunk_count: 0,
            echo_delay: Duration::ZERO,
            marks: VecDeque::new(),
        }
    }

    fn send_text(&mut self, text: &str) -> Result<(), MediaEnd> {
        (self.protocol).handle_message(self.now, text, &mut self.timeline, &mut Metrics::default())
    }

    fn send_chunk(&mut self, timestamp: u64, samples: [u8; 2]) -> Result<(), MediaEnd> {
        self.chunk_count += 1;
        let media = json!({
            "chunk": self.chunk_count.to_string(),
            "timestamp": timestamp.to_string(),
            "payload": STANDARD.encode_to_string(samples.repeat(80)),
        });
        self.send_text(&json!({"event": "media", "media": media}).to_string())
    }

    fn run_frames(&mut self, frame_count: usize, samples: Option<[u8; 2]>) {
        for _ in 0..frame_count {
            if let Some(samples) = samples {
                self.send_chunk(self.now.as_micros() / 1000, samples)
                    .unwrap();
            }
            self.now += FRAME_DURATION;
            let mut mark = None;
            let send = &mut |parts: &[&[u8]]| mark = String::from_utf8(parts.concat()).ok();
            (self
                .protocol
                .handle_timeout(self.now, &mut self.timeline, send))
            .unwrap();
            (self.marks).extend(mark.map(|mark| (self.now + self.echo_delay, mark)));
            while let Some((_, mark)) = self.marks.pop_front_if(|(due_at, _)| *due_at <= self.now) {
                self.send_text(&mark).unwrap();
            }
        }
    }

    /// Plays the agent's audio while the caller sends `samples`.
    fn play_frames(&mut self, frame_count: usize, samples: [u8; 2]) {
        for _ in 0..frame_count {
            self.protocol.play_frame(self.now, &[1; 160], &mut |_| {});
            self.run_frames(1, Some(samples));
        }
    }

    fn take_flag_count(&mut self, flag: u8) -> usize {
        let frames = self.timeline.drain_frames();
        frames.filter(|frame| frame.flags & flag != 0).count()
    }

    /// Returns the number of frames, and of those that report a loss.
    fn take_counts(&mut self) -> (usize, usize) {
        let flags = Vec::from_iter(self.timeline.drain_frames().map(|frame| frame.flags));
        let is_loss = |flags: &&u8| **flags & (CallerFrame::LOST | CallerFrame::REVEALS_LOSS) != 0;
        (flags.len(), flags.iter().filter(is_loss).count())
    }
}

#[test]
fn stream_without_media_in_silence_stays_open_and_its_silence_is_logged() {
    let mut stream = TestStream::new();
    for _ in 0..2 {
        stream.run_frames(1500, None);
        stream.run_frames(20, Some(SPEECH));
        stream.run_frames(5, Some(QUIET));
        assert_eq!(stream.take_counts(), (1525, 0));
    }
    stream.run_frames(15, None);
    assert_eq!(stream.take_counts(), (13, 0));

    stream.run_frames(5, Some(SPEECH));
    stream.run_frames(9, None);
    stream.run_frames(5, Some(SPEECH));
    assert_eq!(stream.take_counts().1, 9);
}

#[test]
fn outage_of_a_continuous_stream_is_never_confirmed_silence() {
    for (frame_count, samples) in [1, 10, 150, 400]
        .map(|count| [(count, QUIET), (count, SPEECH)])
        .concat()
    {
        let mut stream = TestStream::new();
        stream.run_frames(150, Some(samples));
        stream.run_frames(frame_count, None);
        stream.run_frames(1, Some(QUIET));
        let (total_count, loss_count) = stream.take_counts();
        assert!(total_count == 151 + frame_count && loss_count > 0);
    }
}

#[test]
fn loss_after_a_delayed_start_is_not_confirmed_silence() {
    let mut stream = TestStream::new();
    stream.run_frames(65, None);
    for index in 0..10 {
        stream.send_chunk(index * 20, QUIET).unwrap();
    }
    stream.take_counts();
    stream.run_frames(4, None);
    stream.send_chunk(13 * 20, SPEECH).unwrap();
    assert_eq!(stream.take_counts(), (4, 3));
}

#[test]
fn stream_that_echoes_nothing_is_disconnected() {
    let mut stream = TestStream::new();
    let result = (stream.protocol).handle_timeout(
        stream.now + RECEIVE_TIMEOUT,
        &mut stream.timeline,
        &mut |_| {},
    );
    assert_eq!(result, Err(MediaEnd::TimedOut));
}

#[test]
fn stream_that_is_unpaced_or_counts_microseconds_ends_its_call() {
    for timestamp_step in [20, 20_000] {
        let mut stream = TestStream::new();
        let result =
            (0..1000).try_for_each(|index| stream.send_chunk(index * timestamp_step, QUIET));
        assert_eq!(result, Err(MediaEnd::Failed));
        assert!(stream.take_counts().0 < 800);
    }
    let mut stream = TestStream::new();
    let result = (0..4000).try_for_each(|_| stream.send_text(r#"{"event":"other"}"#));
    assert_eq!(result, Err(MediaEnd::Failed));
}

#[test]
fn backlog_after_a_pause_of_the_gateway_is_accepted() {
    let mut stream = TestStream::new();
    stream.run_frames(50, Some(QUIET));
    stream.now += Duration::from_secs(60);
    for index in 50..3050 {
        stream.send_chunk(index * 20, QUIET).unwrap();
    }
    assert_eq!(stream.take_counts(), (3050, 0));
}

#[test]
fn mutated_messages_add_a_bounded_number_of_frames() {
    let samples = [
        r#"{"event":"media","media":{"timestamp":"20","payload":"AAEC\/wQFBgc="}}"#,
        r#"{"event":"dtmf","dtmf":{"digit":"1"}}"#,
        r#"{"event":"mark","mark":{"name":"1"}}"#,
    ];
    let mut accepted_count = 0;
    for input in generate_mutations(samples.map(Vec::from).to_vec()) {
        let mut stream = TestStream::new();
        accepted_count += usize::from(stream.send_text(&String::from_utf8_lossy(&input)).is_ok());
        assert!(stream.take_counts().0 <= 251);
    }
    assert!(accepted_count > 100);
}

#[test]
fn answer_is_flagged_only_if_it_precedes_the_echo_of_its_question() {
    for (echo_delay_ms, pause_frame_count, expected_count) in [
        (0, 25, 0),
        (300, 25, 0),
        (700, 25, 1),
        (700, 45, 0),
        (1500, 45, 1),
    ] {
        let mut stream = TestStream::new();
        stream.echo_delay = Duration::from_millis(echo_delay_ms);
        stream.play_frames(100, SPEECH);
        stream.run_frames(pause_frame_count, Some(QUIET));
        assert_eq!(stream.take_flag_count(CallerFrame::PLAYOUT_LOSS), 0);
        stream.run_frames(1, Some(SPEECH));
        let late_count = stream.take_flag_count(CallerFrame::PLAYOUT_LATE);
        assert_eq!(late_count, expected_count, "echo_delay_ms {echo_delay_ms}");
    }
}

#[test]
fn audio_that_plays_in_time_flags_no_frame() {
    let mut stream = TestStream::new();
    stream.echo_delay = Duration::from_millis(250);
    stream.play_frames(1000, SPEECH);
    assert_eq!(stream.take_flag_count(u8::MAX), 0);
}

#[test]
fn clear_of_overdue_audio_reports_a_playout_loss() {
    for (echo_delay_ms, expected_count) in [(100, 0), (1000, 1)] {
        let mut stream = TestStream::new();
        stream.echo_delay = Duration::from_millis(echo_delay_ms);
        stream.play_frames(100, QUIET);
        (stream.protocol).clear_audio(stream.now, &mut stream.timeline, &mut |_| {});
        stream.run_frames(100, Some(SPEECH));
        assert_eq!(
            stream.take_flag_count(CallerFrame::PLAYOUT_LOSS),
            expected_count
        );
    }
}

#[test]
fn stream_that_stops_playing_flags_its_frames_and_then_times_out() {
    let mut stream = TestStream::new();
    stream.play_frames(50, QUIET);
    stream.run_frames(50, Some(QUIET));
    stream.echo_delay = Duration::MAX;
    stream.play_frames(500, QUIET);
    assert_eq!(stream.take_flag_count(CallerFrame::PLAYOUT_LATE), 475);
    let now = stream.now + Duration::from_millis(200);
    let result = (stream.protocol).handle_timeout(now, &mut stream.timeline, &mut |_| {});
    assert_eq!(result, Err(MediaEnd::TimedOut));
}

#[test]
fn short_outage_of_a_new_stream_is_a_loss_although_marks_are_echoed_in_it() {
    let mut stream = TestStream::new();
    stream.play_frames(20, SPEECH);
    for _ in 0..45 {
        (stream.protocol).play_frame(stream.now, &[1; 160], &mut |_| {});
        stream.run_frames(1, None);
    }
    stream.play_frames(1, SPEECH);
    assert_eq!(stream.take_counts(), (66, 45));
}
