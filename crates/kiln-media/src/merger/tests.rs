use kiln_protocol::frame::{SILENCE, parse_packed};
use kiln_protocol::record::{OwnerChanged, Record};
use zerocopy::FromZeros;

use super::*;

const COPY: u32 = 1;
const SUCCESSOR: u32 = 2;
const SECOND_COPY: u32 = 5;

/// Frames are characters: a letter is audio, `.` is suppressed, `_` is lost, `~` is on hold and a
/// digit is the audio `k` with that key. In `log`, `|` is a gap and `/` a change of source without one.
/// `!` is a frame that reveals a loss, `+` is audio and `=` a filler that confirms a silence, `-` is digital silence, and `^` a hold without a media path.
struct Harness {
    merger: Merger,
    now: Timestamp,
    sequences: [u32; 6],
    records: Vec<Record>,
    log: String,
    late: Vec<(u32, String)>,
}

fn describe_frames(frames: &[CallerFrame]) -> String {
    let describe_frame = |frame: &CallerFrame| match frame.flags {
        CallerFrame::SUPPRESSED => '.',
        CallerFrame::LOST => '_',
        CallerFrame::ON_HOLD => '~',
        CallerFrame::PLAYOUT_LOSS => frame.audio[0].to_ascii_uppercase().into(),
        CallerFrame::REVEALS_LOSS => '!',
        CallerFrame::CONFIRMS_SILENCE => '+',
        _ if frame.keypad != 0 => frame.keypad.into(),
        _ if frame.has_flag(CallerFrame::LOST) => '_',
        _ if frame.has_flag(CallerFrame::REVEALS_LOSS) => '!',
        _ if frame.has_flag(CallerFrame::CONFIRMS_SILENCE) => '=',
        _ if frame.audio == SILENCE => '-',
        _ => frame.audio[0].into(),
    };
    frames.iter().map(describe_frame).collect()
}

impl Harness {
    fn new(has_copy: bool) -> Self {
        let now = Timestamp::from_millis(10_000);
        let mut harness = Self {
            merger: Merger::new(now, true),
            now,
            sequences: [0; 6],
            records: Vec::new(),
            log: String::new(),
            late: Vec::new(),
        };
        harness.append_record(Kind::SourceStarted(SourceStarted::default()));
        if has_copy {
            harness.add_source(COPY);
        }
        harness
    }

    fn add_source(&mut self, source: u32) {
        let started = SourceStarted {
            source,
            is_redundant: [COPY, SECOND_COPY].contains(&source),
            ..Default::default()
        };
        self.merger.add_source(&started);
        self.append_record(Kind::SourceStarted(started));
    }

    fn append_record(&mut self, kind: Kind) {
        self.records.push(Record {
            frame_count: self.log.replace(['|', '/'], "").len() as u32,
            kind: Some(kind),
            ..Default::default()
        });
    }

    /// Simulates a takeover that reads no logged frame, because all are too old.
    fn restore_merger(&mut self) {
        let mut effects = Vec::new();
        (self.merger).log_lagging_sources(self.merger.get_mark().frame_count, &mut effects);
        self.apply_effects(effects);
        self.merger = Merger::restore(&self.records, self.merger.get_mark().frame_count);
        (self.merger).restore_frames(self.now, self.now, &self.records, &[]);
        for (source, frame_count) in (0..).zip(self.sequences) {
            self.merger.skip_acknowledged_frames(source, frame_count);
        }
    }

    fn replace_owner(&mut self) {
        self.merger.set_delivering(0, false);
        self.add_source(SUCCESSOR);
        self.merger.set_owner(SUCCESSOR, SUCCESSOR);
    }

    fn deliver(&mut self, source: u32, text: &str) {
        let frames: Vec<_> = (text.bytes().zip(self.sequences[source as usize]..))
            .map(|(symbol, sequence)| {
                let mut frame = CallerFrame {
                    leg: source as u16,
                    sequence,
                    audio: SILENCE,
                    ..CallerFrame::new_zeroed()
                };
                match symbol {
                    b'.' => frame.flags = CallerFrame::SUPPRESSED,
                    b'_' => frame.flags = CallerFrame::LOST,
                    b'!' => frame.flags = CallerFrame::LOST | CallerFrame::REVEALS_LOSS,
                    b'+' => (frame.flags, frame.audio[0]) = (CallerFrame::CONFIRMS_SILENCE, b'b'),
                    b'=' => frame.flags = CallerFrame::SUPPRESSED | CallerFrame::CONFIRMS_SILENCE,
                    b'&' => (frame.audio[0], frame.audio[80]) = (b'b', b'c'),
                    b'~' => frame.flags = CallerFrame::ON_HOLD,
                    b'#' => frame.keypad = symbol,
                    b'^' => frame.flags = CallerFrame::ON_HOLD | CallerFrame::SUPPRESSED,
                    b'0'..=b'9' => (frame.keypad, frame.audio[0]) = (symbol, b'k'),
                    _ => frame.audio[0] = symbol,
                }
                frame
            })
            .collect();
        self.sequences[source as usize] += frames.len() as u32;
        let mut effects = Vec::new();
        self.log += &describe_frames(
            self.merger
                .push_frames(self.now, source, &frames, &mut effects)
                .unwrap(),
        );
        self.apply_effects(effects);
    }

    fn deliver_in_real_time(&mut self, source: u32, text: &str) {
        for symbol in text.chars() {
            self.wait(20);
            self.deliver(source, &symbol.to_string());
        }
    }

    fn wait(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        let mut effects = Vec::new();
        self.merger.advance(self.now, &mut effects);
        self.apply_effects(effects);
    }

    fn apply_effects(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            if let Effect::AppendRecord(kind) = &effect {
                self.append_record(Kind::clone(kind));
            }
            match effect {
                Effect::AppendFrames(frames) => self.log += &describe_frames(&frames),
                Effect::AppendRecord(kind) => match *kind {
                    Kind::LegStarted(started) => {
                        self.log
                            .push(if started.is_continuous() { '/' } else { '|' })
                    }
                    Kind::LateFrames(late) => self.late.push((
                        late.position,
                        describe_frames(parse_packed(&late.frames).unwrap()),
                    )),
                    _ => {}
                },
                _ => unreachable!("the merger only appends"),
            }
        }
    }

    #[track_caller]
    fn assert_log(&self, expected: &str, expected_late: &[(u32, &str)]) {
        let late: Vec<_> = self
            .late
            .iter()
            .map(|(position, text)| (*position, text.as_str()))
            .collect();
        assert_eq!((self.log.as_str(), &late[..]), (expected, expected_late));
    }
}

#[test]
fn frames_of_a_frozen_gateway_are_late_at_the_gap() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "ab");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "ef");
    harness.deliver(0, "cd..");
    harness.assert_log("ab|ef", &[(2, "cd")]);
}

#[test]
fn repeated_audio_of_a_successor_is_not_a_duplicate() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "aba");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "bab");
    harness.assert_log("aba|bab", &[]);
}

#[test]
fn copy_bridges_a_frozen_gateway_and_yields_to_the_new_owner() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "ab");
    harness.deliver(COPY, "bcd");
    harness.wait(299);
    harness.assert_log("ab", &[]);
    harness.wait(1);
    harness.replace_owner();
    for (source, text) in [
        (COPY, "ef"),
        (SUCCESSOR, "e"),
        (COPY, "gh"),
        (SUCCESSOR, "fg"),
        (0, "cd"),
    ] {
        harness.deliver(source, text);
    }
    harness.assert_log("ab/cdef/g", &[]);
}

#[test]
fn new_owner_replaces_the_copy_in_suppressed_silence() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a.");
    harness.deliver(COPY, "a..");
    harness.replace_owner();
    harness.wait(300);
    harness.deliver(SUCCESSOR, "..");
    harness.assert_log("a././.", &[]);
}

#[test]
fn silence_of_a_gateway_that_hears_no_carrier_does_not_hide_speech() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "abc");
    harness.deliver(0, "..");
    harness.wait(300);
    harness.deliver(0, "....");
    harness.deliver(COPY, "d");
    harness.assert_log("a../bcd", &[]);
}

#[test]
fn copy_repairs_a_loss_in_time_or_late() {
    for is_copy_first in [true, false] {
        let mut harness = Harness::new(true);
        harness.deliver(0, "a");
        harness.deliver(COPY, if is_copy_first { "abcd" } else { "a" });
        harness.deliver(0, "__d");
        if is_copy_first {
            harness.assert_log("abcd", &[]);
        } else {
            harness.deliver(COPY, "bcd");
            harness.assert_log("a__d", &[(1, "bc")]);
        }
    }
}

#[test]
fn repaired_loss_of_a_word_still_reports_a_playout_loss() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "abcde");
    harness.deliver(0, "___e");
    harness.assert_log("aBcde", &[]);
}

#[test]
fn key_that_the_copy_lacked_is_late() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "akb");
    harness.wait(300);
    harness.deliver(0, "2b");
    harness.assert_log("a/kb", &[(1, "2")]);
}

#[test]
fn hold_music_of_the_copy_is_not_logged() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a~");
    harness.deliver(COPY, "amn");
    harness.wait(2000);
    harness.assert_log("a~", &[]);
}

#[test]
fn hold_music_that_the_copy_delivers_before_the_hold_is_not_logged() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "am");
    harness.deliver(0, "~");
    harness.wait(2000);
    harness.deliver(COPY, "n");
    harness.wait(2000);
    harness.assert_log("a~", &[]);
}

#[test]
fn transcoded_copy_is_logged_only_after_the_owner_fails_and_with_a_gap() {
    let mut harness = Harness::new(true);
    for (text, transcoded) in
        ["a", "b", "c", "d", "e", "f", "g"].map(|text| (text, text.to_uppercase()))
    {
        harness.deliver(COPY, &transcoded);
        harness.wait(10);
        harness.deliver(0, text);
        harness.wait(190);
    }
    harness.deliver(COPY, "H");
    harness.wait(300);
    harness.assert_log("abcdefg|H", &[]);
}

#[test]
fn duplicate_is_acknowledged_only_once_its_original_is_durable() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "abc");
    harness.deliver(COPY, "abcd");
    let mark = harness.merger.get_mark();
    for (frame_count, expected) in [(2, &[(0, 2)][..]), (3, &[(0, 3), (COPY, 3)])] {
        let mut actual = Vec::new();
        (harness.merger).acknowledge_frames(
            LogMark {
                frame_count,
                ..mark
            },
            |source, count| actual.push((source, count)),
        );
        assert_eq!(actual, expected);
    }
}

#[test]
fn loss_of_a_returning_owner_is_a_gap_between_sources() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "ab");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "c");
    harness.merger.set_delivering(SUCCESSOR, false);
    harness.merger.set_delivering(0, true);
    harness.merger.set_owner(0, 3);
    harness.deliver(0, "___f");
    harness.assert_log("ab|c|__f", &[]);
}

#[test]
fn late_frames_of_an_intermediate_owner_follow_those_of_its_predecessor() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.add_source(3);
    harness.merger.set_owner(3, 3);
    harness.deliver(SUCCESSOR, "cd");
    harness.wait(300);
    harness.deliver(3, "ef");
    harness.merger.set_owner(SUCCESSOR, 4);
    harness.deliver(SUCCESSOR, "__g");
    harness.assert_log("a|cd|__g", &[(3, "ef")]);
}

#[test]
fn stopped_copy_waits_for_the_backlog_of_the_feed() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.merger.set_delivering(0, false);
    harness.add_source(COPY);
    harness.deliver(COPY, "cd");
    harness.merger.set_delivering(COPY, false);
    harness.wait(2000);
    harness.deliver(0, "bc");
    harness.assert_log("abc/d", &[]);
}

#[test]
fn backlog_of_a_copy_is_split_between_gaps_across_takeovers() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "cd");
    harness.wait(300);
    harness.add_source(3);
    harness.merger.set_owner(3, 3);
    harness.deliver(3, "ghijkl");
    harness.wait(300);
    harness.restore_merger();
    harness.deliver(COPY, "bcde");
    harness.wait(300);
    harness.restore_merger();
    harness.deliver(COPY, "f");
    harness.wait(300);
    harness.assert_log("a|cd|ghijkl", &[(1, "b"), (3, "e"), (3, "f")]);
}

#[test]
fn delay_of_a_returning_owner_does_not_supersede_the_intermediate_owner() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.merger.set_owner(0, 3);
    harness.wait(400);
    harness.deliver(0, "bc");
    harness.deliver(SUCCESSOR, "d");
    harness.wait(300);
    harness.assert_log("abc|d", &[]);
}

#[test]
fn owner_that_returned_still_feeds_after_a_takeover() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "b");
    harness.merger.set_delivering(0, true);
    harness.merger.set_owner(0, 3);
    harness.append_record(Kind::OwnerChanged(OwnerChanged {
        number: 3,
        source: 0,
    }));
    harness.deliver(0, "_c");
    harness.restore_merger();
    harness.deliver(0, "d");
    harness.deliver(0, "_f");
    harness.assert_log("a|b|cd_f", &[]);
}

#[test]
fn backlog_of_a_returning_owner_that_never_fed_is_late() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.merger.set_delivering(SUCCESSOR, false);
    harness.merger.set_owner(0, 3);
    harness.deliver(0, "_c");
    harness.merger.set_delivering(SUCCESSOR, true);
    harness.merger.set_owner(SUCCESSOR, 4);
    harness.deliver(SUCCESSOR, "b");
    harness.deliver(SUCCESSOR, "_d");
    harness.wait(300);
    harness.assert_log("a|_c|d", &[(1, "b")]);
}

#[test]
fn pending_audio_of_a_returning_owner_precedes_the_intermediate_owner() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.add_source(SUCCESSOR);
    harness.merger.set_owner(SUCCESSOR, SUCCESSOR);
    harness.deliver(SUCCESSOR, "b");
    harness.merger.set_owner(0, 3);
    harness.merger.set_owner(SUCCESSOR, 4);
    harness.deliver(0, "_c");
    harness.deliver(SUCCESSOR, "_d");
    harness.wait(300);
    harness.assert_log("a|_c|d", &[(1, "b")]);
}

#[test]
fn late_frames_of_a_returning_owner_follow_the_intermediate_owner() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.merger.set_owner(0, 3);
    harness.deliver(SUCCESSOR, "bc");
    harness.add_source(4);
    harness.merger.set_owner(4, 4);
    harness.deliver(4, "e");
    harness.wait(300);
    harness.deliver(0, "__d");
    harness.assert_log("a|bc|e", &[(3, "d")]);
}

#[test]
fn backlog_of_an_owner_is_split_at_the_audio_of_a_copy_after_a_takeover() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "cd");
    harness.wait(300);
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "fg");
    harness.wait(300);
    harness.restore_merger();
    harness.deliver(0, "bcde");
    harness.assert_log("a|cd|fg", &[(1, "b"), (3, "e")]);
}

#[test]
fn audio_of_a_copy_after_a_truncated_loss_follows_the_closed_log() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "abcde");
    harness.deliver(COPY, "a");
    harness.merger.close_line();
    harness.deliver(COPY, "__");
    harness.deliver(COPY, "fg");
    harness.assert_log("abcde", &[(5, "fg")]);
}

#[test]
fn loss_that_stalls_the_copy_is_not_common_silence() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "ab");
    harness.replace_owner();
    harness.wait(300);
    harness.wait(300);
    harness.deliver(SUCCESSOR, ".e");
    harness.wait(300);
    harness.assert_log("a/b|.e", &[]);
}

#[test]
fn filler_of_a_delayed_copy_does_not_move_it_past_a_gap() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "def");
    harness.wait(300);
    harness.deliver(COPY, "_cd");
    harness.assert_log("a|def", &[(1, "c")]);
}

#[test]
fn pending_audio_of_a_returning_owner_is_late_at_the_gap_that_follows_it() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "bcd");
    harness.merger.set_delivering(0, true);
    harness.merger.set_owner(0, 3);
    harness.merger.set_owner(SUCCESSOR, 4);
    harness.deliver(0, "_e");
    harness.deliver(SUCCESSOR, "_f");
    harness.assert_log("a|bcd|_f", &[(4, "e")]);
}

#[test]
fn line_loss_of_a_returning_owner_is_no_gap_once_its_rival_has_ended() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "b");
    harness.merger.set_owner(0, 3);
    harness.merger.set_owner(SUCCESSOR, 4);
    harness.merger.complete_source(0);
    harness.deliver(SUCCESSOR, "_d");
    harness.assert_log("a|b_d", &[]);
}

#[test]
fn backlog_in_several_messages_is_matched_with_a_copy_that_has_ended() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "cd");
    harness.wait(300);
    harness.merger.remove_source(COPY);
    harness.deliver(0, "b");
    harness.deliver(0, "cde");
    harness.assert_log("a|cd/e", &[(1, "b")]);
}

#[test]
fn unmatched_audio_of_the_owner_follows_a_copy_only_if_it_is_live() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "D");
    harness.wait(300);
    harness.deliver(0, "bc");
    harness.wait(300);
    harness.assert_log("a|D", &[(1, "bc")]);
    for _ in 0..15 {
        harness.deliver(0, "e");
        harness.wait(20);
    }
    harness.assert_log(&format!("a|D|{}", "e".repeat(15)), &[(1, "bc")]);
}

#[test]
fn backlog_is_split_at_the_audio_before_a_gap() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, ".");
    harness.wait(300);
    harness.deliver(COPY, "cd");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "fg");
    harness.wait(300);
    harness.restore_merger();
    harness.deliver(0, "bcde");
    harness.assert_log("a|.cd|fg", &[(1, "b"), (4, "e")]);
}

#[test]
fn audio_of_a_new_copy_follows_the_frames_that_were_pending_at_its_start() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.add_source(SUCCESSOR);
    harness.merger.set_owner(SUCCESSOR, SUCCESSOR);
    harness.deliver(SUCCESSOR, "bc");
    harness.add_source(COPY);
    harness.wait(300);
    harness.merger.close_line();
    harness.merger.set_delivering(COPY, false);
    harness.deliver(COPY, "e");
    harness.assert_log("a|bc", &[(3, "e")]);
}

#[test]
fn new_copy_is_kept_while_the_feed_has_only_fillers() {
    let mut harness = Harness::new(true);
    for text in ["a", "b", "c", "d", "e"] {
        harness.deliver(COPY, text);
        harness.deliver(0, ".");
        harness.wait(200);
    }
    harness.assert_log(".....", &[(5, "abcde")]);
}

#[test]
fn first_frames_of_a_copy_fill_a_logged_loss() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a___e");
    harness.deliver(COPY, "cde");
    harness.assert_log("a___e", &[(4, "cd")]);

    let mut harness = Harness::new(true);
    harness.deliver(COPY, "abcd");
    harness.deliver(0, "..d");
    harness.assert_log("..d", &[(2, "abc")]);
}

#[test]
fn first_backlog_of_an_owner_precedes_a_copy_that_started_later() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.add_source(COPY);
    harness.deliver(COPY, "ef");
    harness.wait(300);
    harness.deliver(SUCCESSOR, "bc");
    harness.wait(300);
    harness.assert_log("a|ef", &[(1, "bc")]);
}

#[test]
fn copy_attaches_again_after_a_fenced_controller_acknowledged_its_duplicates() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "abc");
    harness.deliver(COPY, "a");
    harness.restore_merger();
    harness.sequences[COPY as usize] = 3;
    harness.merger.skip_acknowledged_frames(COPY, 3);
    harness.deliver(COPY, "d");
    harness.wait(300);
    harness.assert_log("abc/d", &[]);
}

#[test]
fn loss_of_a_copy_is_not_logged_as_the_previous_feeds_silence() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a..");
    harness.deliver(COPY, "a__de");
    harness.wait(300);
    harness.assert_log("a../!e", &[]);
}

#[test]
fn loss_of_a_copy_is_not_logged_as_silence_that_arrives_after_it() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a__");
    harness.deliver(0, "..");
    harness.deliver(COPY, "de");
    harness.wait(300);
    harness.assert_log("a../!e", &[]);
}

#[test]
fn first_fillers_of_a_new_copy_do_not_split_a_word() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "ab");
    harness.deliver(COPY, "___c");
    harness.wait(300);
    harness.assert_log("ab|c", &[]);
}

#[test]
fn backlog_of_a_new_copy_that_precedes_the_anchors_is_not_late() {
    let mut harness = Harness::new(false);
    let audio = "a".repeat(20) + &"b".repeat(OVERLAP_FRAME_COUNT as usize);
    harness.deliver(0, &audio);
    harness.merger.add_source(&SourceStarted {
        source: COPY,
        is_redundant: true,
        age_ms: Some(20 * audio.len() as u32),
        ..Default::default()
    });
    harness.deliver(COPY, &audio);
    harness.assert_log(&audio, &[]);
}

#[test]
fn late_frames_are_logged_whatever_their_number() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "c");
    harness.wait(300);
    harness.deliver(0, &"b".repeat(7000));
    let late_count: usize = harness.late.iter().map(|(_, text)| text.len()).sum();
    assert_eq!(late_count, 7000);
}

#[test]
fn late_frames_repeat_no_logged_frame_after_a_takeover() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "abc");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "ef");
    harness.wait(300);
    harness.restore_merger();
    harness.deliver(COPY, "bcd");
    harness.wait(300);
    assert_eq!(harness.log, "abc|ef");
    let late = String::from_iter(harness.late.into_iter().map(|(_, text)| text));
    assert_eq!(late, "d", "a late frame repeats a logged one");
}

#[test]
#[should_panic(expected = "the copy is not matched")]
fn known_issue_copy_that_is_cut_half_a_frame_apart_continues_without_a_gap() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "ab");
    // With 10 or 30 ms packets, a copy can start 80 samples before a frame of the owner.
    let frames = Vec::from_iter((0..).zip(b"abc.").map(|(sequence, symbol)| {
        let mut audio = SILENCE;
        audio[80] = *symbol;
        CallerFrame {
            leg: COPY as u16,
            sequence,
            audio,
            ..CallerFrame::new_zeroed()
        }
    }));
    let mut effects = Vec::new();
    (harness
        .merger
        .push_frames(harness.now, COPY, &frames, &mut effects))
    .unwrap();
    harness.apply_effects(effects);
    harness.merger.set_delivering(0, false);
    harness.wait(1000);
    assert!(
        harness.log.starts_with("ab/"),
        "the copy is not matched: {}",
        harness.log
    );
}

#[test]
fn backlog_of_the_owner_that_starts_with_silence_repeats_no_audio_of_the_copy() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a..bc");
    harness.wait(300);
    harness.deliver(COPY, "..");
    harness.wait(400);
    harness.deliver(0, "..bc..d");
    harness.wait(300);
    harness.assert_log("a/..bc../d", &[]);
}

#[test]
fn backlog_of_the_owner_repeats_no_audio_of_a_copy_that_fed_after_a_gap() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "..");
    harness.deliver(COPY, "bc");
    harness.wait(300);
    harness.deliver(COPY, "..");
    harness.wait(400);
    harness.deliver(0, ".....bc..d");
    harness.wait(300);
    harness.assert_log("..|bc../d", &[]);
}

#[test]
fn backlog_after_the_timers_silence_repeats_no_audio_of_the_copy() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a..bc");
    harness.wait(300);
    harness.deliver(COPY, "..");
    harness.deliver(0, "......");
    harness.wait(400);
    harness.deliver(0, "..");
    harness.deliver(0, "bc..d");
    harness.wait(300);
    harness.assert_log("a/..bc../.==..d", &[]);
}

/// Returns a call whose successor has taken the feed from the copy in a silence, with an empty `log`.
fn move_call_in_silence() -> Harness {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a..");
    harness.replace_owner();
    harness.wait(400);
    harness.deliver(COPY, "..");
    harness.deliver(SUCCESSOR, "..");
    harness.wait(400);
    assert_eq!(std::mem::take(&mut harness.log), "a/..../.");
    harness
}

#[test]
fn copy_clears_the_loss_before_a_successors_first_packet() {
    let deliveries = [(SUCCESSOR, "!__b"), (COPY, "+")];
    for first_index in 0..2 {
        let mut harness = move_call_in_silence();
        for (source, text) in [deliveries[first_index], deliveries[1 - first_index]] {
            harness.deliver(source, text);
            harness.wait(100);
        }
        harness.assert_log("===b", &[]);
    }
}

#[test]
fn loss_before_a_successors_first_packet_stays_unless_the_copy_confirms_silence() {
    for copy_text in ["", "..", "b", "!b", "_.+", "x+"] {
        for is_copy_first in [true, false] {
            let mut harness = move_call_in_silence();
            harness.deliver(COPY, if is_copy_first { copy_text } else { "" });
            harness.deliver(SUCCESSOR, "..!__b");
            harness.deliver(COPY, if is_copy_first { "" } else { copy_text });
            harness.wait(300);
            assert!(harness.log.contains('_'), "{copy_text}: {}", harness.log);
        }
    }
}

#[test]
fn comfort_noise_of_a_copy_clears_a_loss_until_the_copy_reports_one() {
    let mut harness = move_call_in_silence();
    harness.deliver(SUCCESSOR, "!.");
    harness.deliver(COPY, "=.");
    harness.assert_log("=.", &[]);
    harness.deliver(COPY, "!");
    harness.deliver(SUCCESSOR, "..");
    harness.assert_log("=.!.", &[]);

    let mut harness = move_call_in_silence();
    harness.deliver(COPY, "=");
    harness.wait(200);
    harness.deliver(SUCCESSOR, "!.");
    harness.wait(300);
    harness.assert_log("_.", &[]);
}

#[test]
fn successor_repeats_no_audio_of_a_transcoded_copy() {
    let mut harness = Harness::new(true);
    let mut symbols = ('a'..='z').cycle().map(String::from);
    let mut speak = |harness: &mut Harness, source: Option<u32>| {
        for text in symbols.by_ref().take(150) {
            harness.deliver(COPY, &text.to_uppercase());
            source.inspect(|source| harness.deliver(*source, &text));
            harness.wait(20);
        }
    };
    speak(&mut harness, Some(0));
    harness.merger.set_delivering(0, false);
    speak(&mut harness, None);
    harness.replace_owner();
    speak(&mut harness, Some(SUCCESSOR));
    let frame_count = harness.log.replace(['|', '/'], "").len();
    // Each of the two gaps is exact to one frame.
    assert!(frame_count.abs_diff(450) <= 2, "{}", harness.log);
    let (before_gap, after_gap) = harness.log.rsplit_once('|').unwrap();
    let [(position, late)] = &harness.late[..] else {
        panic!("late frames: {:?}", harness.late);
    };
    assert_eq!(*position as usize, before_gap.len() - 1);
    assert_eq!(late.len() + after_gap.len(), 150);
}

#[test]
fn copys_audio_of_a_loss_is_positioned_there_after_a_takeover() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    let rest = "x".repeat(30);
    harness.deliver(0, &format!("__d{rest}"));
    harness.restore_merger();
    harness.deliver(0, "y");
    harness.deliver(COPY, &format!("bcd{rest}y"));
    assert_eq!(harness.late, [(1, "bc".to_owned())]);
}

#[test]
fn former_owners_audio_after_a_loss_follows_what_the_copy_logged_in_it() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "abc");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "f");
    harness.wait(300);
    harness.wait(300);
    harness.deliver(0, "___e");
    harness.assert_log("a/bc|f", &[(3, "e")]);
}

#[test]
fn copys_audio_before_the_first_logged_frame_is_late() {
    let mut harness = Harness::new(true);
    harness.deliver(COPY, "abc");
    harness.deliver(0, "c");
    let expected = [(0, "ab".to_owned())];
    assert_eq!(harness.late, expected, "the copy's first frames are lost");
}

#[test]
fn late_audio_is_never_positioned_between_two_consecutive_logged_frames() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "abcde");
    harness.wait(300);
    harness.deliver(0, "_g");
    harness.merger.set_delivering(0, false);
    harness.wait(900);
    harness.deliver(0, "h");
    harness.wait(300);
    harness.assert_log("a/bcde/!", &[(5, "g")]);
}

#[test]
fn new_copys_audio_is_kept_after_a_takeover_while_the_feed_has_only_fillers() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a.");
    harness.add_source(COPY);
    harness.deliver(0, "..");
    harness.restore_merger();
    for source in [0, COPY] {
        harness.merger.set_delivering(source, true);
    }
    harness.deliver(COPY, "bc");
    for _ in 0..10 {
        harness.deliver(0, ".");
        harness.wait(100);
    }
    let late = String::from_iter(harness.late.into_iter().map(|(_, text)| text));
    assert_eq!(late, "bc");
}

#[test]
fn copys_audio_on_hold_without_an_owner_is_late_only_if_the_hold_has_ended() {
    for (text, expected_late) in [("cd", &[(1, "b")][..]), ("~", &[])] {
        let mut harness = Harness::new(true);
        harness.deliver(0, "a~");
        harness.replace_owner();
        harness.deliver(COPY, "abc");
        harness.wait(600);
        harness.deliver(SUCCESSOR, text);
        harness.wait(900);
        harness.assert_log(&format!("a~|{text}"), expected_late);
    }
}

#[test]
fn copys_audio_of_a_dial_is_logged_only_if_the_call_continues() {
    for has_continued in [true, false] {
        let mut harness = Harness::new(true);
        harness.deliver(0, "a^");
        harness.deliver(COPY, "abc");
        harness.wait(900);
        harness.deliver(0, "^");
        match has_continued {
            true => harness.deliver(0, "."),
            false => harness.merger.close_line(),
        }
        harness.wait(900);
        match has_continued {
            true => harness.assert_log("a--.", &[(4, "bc")]),
            false => harness.assert_log("a--", &[]),
        }
    }
}

#[test]
fn key_in_silence_that_the_copy_lacks_does_not_stop_its_takeover() {
    for is_copy_ahead in [false, true] {
        let mut harness = Harness::new(true);
        harness.deliver(0, "a");
        harness.deliver(COPY, if is_copy_ahead { "a..." } else { "a" });
        harness.deliver(0, ".#.");
        harness.deliver(COPY, if is_copy_ahead { "b" } else { "...b" });
        harness.wait(300);
        harness.assert_log("a.#./b", &[]);
    }
}

#[test]
fn repeated_key_of_a_copy_is_not_matched_with_a_press_that_it_lost() {
    let mut harness = Harness::new(true);
    let silence = ".".repeat(60);
    harness.deliver(0, &format!("a#{silence}"));
    harness.deliver(COPY, &format!("a_{silence}#"));
    harness.merger.set_delivering(0, false);
    harness.wait(900);
    assert_eq!(
        harness.log.matches('#').count(),
        2,
        "a press matched an earlier one"
    );
}

/// A copy that stalled and then delivered the first press has the same frames.
#[test]
#[should_panic(expected = "a press matched an earlier one")]
fn known_issue_key_that_is_repeated_within_500_ms_of_a_copys_loss_is_logged() {
    let mut harness = Harness::new(true);
    let silence = ".".repeat(15);
    harness.deliver(0, &format!("a#{silence}"));
    harness.deliver(COPY, &format!("a_{silence}#"));
    harness.merger.set_delivering(0, false);
    harness.wait(900);
    assert!(
        harness.log.matches('#').count() == 2,
        "a press matched an earlier one"
    );
}

#[test]
fn silence_that_a_copy_reveals_as_a_loss_past_the_log_is_a_gap() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "abc");
    harness.deliver(COPY, "a......!i");
    harness.merger.set_delivering(0, false);
    harness.wait(300);
    harness.assert_log("abc|_i", &[]);
}

#[test]
fn backlog_is_not_appended_after_the_late_audio_that_follows_it() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "...");
    harness.wait(300);
    harness.deliver(0, "bc");
    harness.deliver(COPY, "b");
    harness.wait(900);
    harness.assert_log("a|...", &[(1, "bc"), (1, "b")]);
}

#[test]
fn fillers_of_an_unreachable_source_do_not_make_it_the_feed() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.deliver(COPY, "abc");
    harness.deliver(SUCCESSOR, "..");
    for source in [COPY, SUCCESSOR] {
        harness.merger.set_delivering(source, false);
    }
    harness.wait(900);
    harness.merger.set_delivering(SUCCESSOR, true);
    harness.deliver(SUCCESSOR, "bcd");
    harness.wait(900);
    harness.assert_log("a/bc/d", &[]);
}

#[test]
fn first_audio_of_a_copy_is_kept_if_the_feed_stalls_before_a_match() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.wait(20);
    harness.deliver(COPY, "bc");
    for _ in 0..5 {
        harness.deliver(0, ".");
        harness.wait(200);
    }
    harness.assert_log("a.....", &[(6, "bc")]);
}

#[test]
fn line_loss_before_the_owners_record_is_durable_does_not_supersede_its_rival() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.add_source(SUCCESSOR);
    harness.merger.set_owner(SUCCESSOR, SUCCESSOR);
    harness.merger.set_owner(0, 3);
    harness.merger.set_owner_announced(false);
    harness.deliver(0, "_b");
    harness.deliver(SUCCESSOR, "c");
    harness.wait(300);
    harness.assert_log("a_b|c", &[]);
}

#[test]
fn backlog_from_before_a_second_ownership_is_late() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.add_source(SUCCESSOR);
    harness.merger.set_owner(SUCCESSOR, SUCCESSOR);
    harness.merger.set_owner(0, 3);
    harness.deliver(0, "_c");
    harness.merger.record_backlog(SUCCESSOR, 1);
    harness.merger.set_owner(SUCCESSOR, 4);
    harness.wait(300);
    harness.deliver(SUCCESSOR, "b");
    harness.wait(300);
    harness.assert_log("a|_c", &[(1, "b")]);
}

#[test]
fn audio_of_a_long_backlog_is_deduplicated_and_positioned_after_a_takeover() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    let rest = "x".repeat(2 * OVERLAP_FRAME_COUNT as usize);
    for symbol in format!("b_d__g{rest}").chars() {
        harness.deliver(0, &symbol.to_string());
    }
    harness.merger = Merger::restore(&harness.records, harness.merger.get_mark().frame_count);
    (harness.merger).restore_frames(harness.now, harness.now, &harness.records, &[]);
    harness.merger.skip_acknowledged_frames(COPY, 1);
    harness.deliver(COPY, "b_defg");
    assert_eq!(harness.late, [(4, "ef".to_owned())]);
}

#[test]
fn copy_behind_a_gap_repeats_no_audio_of_a_second_copy() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "1");
    harness.wait(300);
    harness.add_source(SECOND_COPY);
    for copy in [COPY, SECOND_COPY] {
        harness.deliver(copy, "bc");
    }
    harness.wait(300);
    harness.assert_log("a|1|bc", &[]);
}

#[test]
fn live_audio_of_a_copy_behind_a_gap_continues_the_log() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "1");
    harness.wait(300);
    harness.wait(1000);
    for symbol in 'l'..='z' {
        harness.deliver(COPY, &symbol.to_string());
        harness.wait(20);
    }
    harness.assert_log("a|1|lmnopqrstuvwxyz", &[]);
}

#[test]
fn losses_of_a_copy_do_not_split_the_audio_of_a_delayed_feed() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a___");
    harness.wait(900);
    harness.deliver(0, "bcd");
    harness.assert_log("abcd", &[]);
}

#[test]
fn first_key_of_a_new_owner_is_not_an_earlier_press_of_that_key() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a#.");
    harness.wait(300);
    harness.wait(300);
    harness.replace_owner();
    harness.deliver(SUCCESSOR, ".");
    harness.deliver(SUCCESSOR, "#");
    harness.wait(300);
    harness.assert_log("a/#./#", &[]);
}

#[test]
fn mismatched_copys_audio_is_kept_while_the_feed_has_only_fillers() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    for text in ["A", "BC"] {
        harness.deliver(COPY, text);
        for _ in 0..10 {
            harness.deliver(0, ".");
            harness.wait(100);
        }
    }
    let late = String::from_iter(harness.late.into_iter().map(|(_, text)| text));
    assert_eq!(late, "BC");
}

/// `&` is a frame whose first half is that of `b`, which the old owner has padded with silence.
#[test]
#[should_panic(expected = "the half frame is logged twice")]
fn known_issue_padded_half_frame_matches_the_frame_of_a_copy() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a&d");
    harness.wait(400);
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "d");
    harness.deliver(0, "b");
    harness.wait(2000);
    assert!(harness.late.is_empty(), "the half frame is logged twice");
}

#[test]
fn press_whose_first_packet_a_copy_lost_is_logged_once() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a#..");
    harness.deliver(COPY, "a_#.");
    harness.merger.set_delivering(0, false);
    harness.wait(900);
    harness.assert_log("a#..", &[]);
}

#[test]
fn audio_after_a_delayed_reinvite_is_late_where_the_feed_lost_it() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.merger.set_delivering(0, true);
    harness.merger.set_owner(0, 3);
    harness.deliver(0, "_bc");
    harness.deliver_in_real_time(SUCCESSOR, "defgh");
    harness.deliver(0, "_____i");
    harness.wait(300);
    harness.assert_log("a|_bc_____i", &[(4, "defgh")]);
}

#[test]
fn live_audio_of_a_copy_that_never_matched_is_late_where_it_arrived() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "ab..");
    harness.add_source(COPY);
    for symbol in ["c", "d", "e", "f", "g"] {
        harness.deliver_in_real_time(COPY, symbol);
        harness.deliver(0, ".");
    }
    harness.merger.set_delivering(COPY, false);
    harness.deliver_in_real_time(0, "!hi");
    harness.wait(900);
    harness.assert_log("ab......._hi", &[(8, "cdefg")]);
}

#[test]
fn copy_that_began_without_audio_keeps_its_backlog_of_a_gap() {
    for (first_frames, backlog_length) in [("...", 60), ("...", 120), ("qrs", 60)] {
        let mut harness = Harness::new(false);
        harness.deliver(0, &"a".repeat(60));
        harness.add_source(COPY);
        harness.deliver(COPY, first_frames);
        harness.deliver_in_real_time(0, &"b".repeat(50));
        harness.merger.set_delivering(COPY, false);
        harness.replace_owner();
        harness.wait(1000);
        harness.deliver(SUCCESSOR, "xyz");
        harness.wait(1000);
        harness.merger.set_delivering(COPY, true);
        let backlog = "m".repeat(backlog_length);
        harness.deliver(COPY, &format!("{backlog}xyz"));
        assert_eq!(harness.late, [(110, backlog)], "{first_frames}");
    }
}

#[test]
fn backlog_waits_for_the_absent_copy_that_fed_the_log() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.replace_owner();
    harness.add_source(SECOND_COPY);
    harness.deliver_in_real_time(SECOND_COPY, "bcdefghijklmnopqrs");
    harness.merger.set_delivering(SECOND_COPY, false);
    harness.deliver(SUCCESSOR, "uvwxyz");
    harness.wait(500);
    harness.merger.set_delivering(SECOND_COPY, true);
    harness.wait(20);
    harness.deliver(SECOND_COPY, "tuvwxy");
    harness.wait(1000);
    assert_eq!(harness.late, []);
    assert_eq!(harness.log.replace('/', ""), "a|bcdefghijklmnopqrstuvwxyz");
}

#[test]
fn late_audio_that_runs_into_a_match_directly_precedes_it() {
    for (text, expected_late) in [("...fgh", "fg"), ("...e_gh", "eg")] {
        let mut harness = Harness::new(true);
        harness.deliver(0, "a");
        harness.deliver(COPY, "a");
        harness.replace_owner();
        harness.deliver(SUCCESSOR, "bcd___h");
        harness.wait(300);
        harness.deliver(COPY, text);
        harness.assert_log("a|bcd___h", &[(4, expected_late)]);
    }
}

#[test]
#[should_panic(expected = "the late audio is misplaced")]
fn known_issue_unmatched_backlog_of_a_copy_follows_the_audio_that_its_silence_hid() {
    let mut harness = Harness::new(true);
    harness.deliver(0, "a");
    harness.deliver(COPY, "a");
    harness.replace_owner();
    harness.deliver(SUCCESSOR, "bcd___hijk");
    harness.wait(300);
    harness.deliver(COPY, "...ef");
    harness.merger.set_delivering(COPY, false);
    harness.wait(900);
    let [(position, text)] = &harness.late[..] else {
        panic!("expected one late record: {:?}", harness.late);
    };
    assert_eq!(text, "ef");
    assert!((4..=7).contains(position), "the late audio is misplaced");
}

#[test]
fn silence_of_a_waiting_owner_does_not_split_the_word_at_its_move() {
    let mut harness = Harness::new(false);
    harness.deliver(0, "a");
    harness.add_source(SUCCESSOR);
    harness.merger.set_owner(SUCCESSOR, SUCCESSOR);
    harness.deliver(SUCCESSOR, ".....");
    harness.wait(20);
    harness.deliver(0, "b");
    assert!(!harness.merger.is_about_to_feed(SUCCESSOR));
    harness.deliver(SUCCESSOR, "c");
    assert!(harness.merger.is_about_to_feed(SUCCESSOR));
    harness.wait(300);
    harness.assert_log("ab|c", &[]);
}
