//! Raw caller-side measurements, which merge across threads, machines and seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::caller::TurnMeasurement;
use crate::histogram::LatencyHistogram;
use crate::schedule::Period;
use crate::speech::TurnKind;

/// Length of one window of [`Metrics::windows`].
pub const WINDOW: Duration = Duration::from_secs(10);

/// A value that can absorb another of its type.
pub trait Merge {
    /// Adds `other` to `self`.
    fn merge(&mut self, other: &Self);
}

impl Merge for u64 {
    fn merge(&mut self, other: &Self) {
        *self += other;
    }
}

impl Merge for f64 {
    fn merge(&mut self, other: &Self) {
        *self += other;
    }
}

impl<K: Ord + Clone, V: Merge + Default> Merge for BTreeMap<K, V> {
    fn merge(&mut self, other: &Self) {
        for (key, value) in other {
            self.entry(key.clone()).or_default().merge(value);
        }
    }
}

/// Defines serializable structs that merge field by field.
macro_rules! define_mergeable {
    ($($(#[$meta:meta])* pub struct $name:ident {
        $($(#[$field_meta:meta])* pub $field:ident: $type:ty,)*
    })*) => {$(
        $(#[$meta])*
        #[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
        pub struct $name {
            $($(#[$field_meta])* pub $field: $type,)*
        }

        impl $crate::metrics::Merge for $name {
            fn merge(&mut self, other: &Self) {
                $($crate::metrics::Merge::merge(&mut self.$field, &other.$field);)*
            }
        }
    )*};
}
pub(crate) use define_mergeable;

define_mergeable! {
    /// Everything that callers measure.
    pub struct Metrics {
        /// Call counts over the whole run.
        pub calls: CallCounts,
        /// Outcomes by person.
        pub people: crate::overflow::PeopleMetrics,
        /// Turns that ended in warm-up.
        pub warm_up_turns: TurnMetrics,
        /// Turns that ended in a fault window.
        pub fault_turns: TurnMetrics,
        /// All other turns.
        pub steady_turns: TurnMetrics,
        /// Steady turns by caller type.
        pub by_caller_type: BTreeMap<String, TurnMetrics>,
        /// Steady turns by trunk.
        pub by_trunk: BTreeMap<String, TurnMetrics>,
        /// Steady turns by whether they need a claims request.
        pub by_tool_use: BTreeMap<String, TurnMetrics>,
        /// Steady turns of free speech, which excludes numbers and short answers.
        pub free_speech_turns: TurnMetrics,
        /// Voice-to-voice time of steady turns, by the index of their window after warm-up.
        pub windows: BTreeMap<u64, LatencyHistogram>,
        /// Voice-to-voice time of all turns, by the index of their window in the run.
        pub series: BTreeMap<u64, LatencyHistogram>,
        /// Those of the turns whose reply stuttered.
        pub stutter_series: BTreeMap<u64, u64>,
        /// Voice-to-voice time of the calls that continue, from 10 s into a shortage to its end.
        pub shortage_turns: LatencyHistogram,
        /// Of each steady turn's reply, the time in which a gap would have been a stutter.
        pub reply_exposure: LatencyHistogram,
        /// Time from a frame reaching the platform's edge to its acknowledgement.
        pub frame_ack: LatencyHistogram,
        /// The same in fault windows.
        pub frame_ack_fault: LatencyHistogram,
        /// Longest acknowledgement time of each call that failed over in a fault window.
        pub failover: LatencyHistogram,
        /// Time from the start of a fault to each new carrier leg.
        pub leg_outage: LatencyHistogram,
        /// The same without the planned moves, whose old gateway was still sending RTP.
        pub silent_leg_outage: LatencyHistogram,
        /// Longest dead air of the exchange in which a call changed its controller or gateway.
        pub failover_dead_air: LatencyHistogram,
        /// The same, without the silences that ended before the fault began.
        pub dead_air_after_fault: LatencyHistogram,
        /// Time from dialling to admission.
        pub admission: LatencyHistogram,
        /// Time from dialling to refusal.
        pub refusal: LatencyHistogram,
        /// Time from a frame's due time to its handover to the transport.
        pub generator_lateness: LatencyHistogram,
    }

    /// Outcomes of call attempts.
    pub struct CallCounts {
        /// Attempts that reached the platform, redials included.
        pub offered: u64,
        /// Attempts that the platform admitted.
        pub admitted: u64,
        /// Attempts that the platform refused or did not answer.
        pub refused: u64,
        /// Admitted calls that the platform lost, ended, transferred or left in dead air.
        pub dropped: u64,
        /// Admitted calls that were told in time that they cannot go on, in a declared shortage.
        pub shed: u64,
        /// The turns of shed calls that got the notice instead of a reply.
        pub shed_turns: u64,
        /// The dropped calls that ended in a silence timeout.
        pub silence_timeouts: u64,
        /// Attempts that were redials.
        pub redials: u64,
        /// Calls and attempts that a disconnected trunk ended.
        pub trunk_failures: u64,
        /// Moves of a call to another controller or gateway.
        pub resumes: u64,
        /// Sum of the connected time of all calls after warm-up.
        pub connected_s: f64,
    }

    /// Measurements of a set of turns.
    pub struct TurnMetrics {
        /// Number of turns.
        pub count: u64,
        /// Turns in which agent audio started in a pause inside a sentence.
        pub cut_offs: u64,
        /// Turns in which agent audio started between sentences or before a self-correction.
        pub early_starts: u64,
        /// Turns in which agent audio started during one of the caller's words.
        pub overlaps: u64,
        /// Number of turns whose reply belongs to this set; a fault can start in between.
        pub exchange_count: u64,
        /// Those of `exchange_count` whose reply had a gap.
        pub stutters: u64,
        /// Those of `exchange_count` that the agent asked for again, wholly or in part.
        pub repeats: u64,
        /// Those of `exchange_count` that were an approval which the agent asked for again.
        pub consent_repeats: u64,
        /// Turns in which a fixed prompt preceded the reply.
        pub fillers: u64,
        /// Turns without a reply in 10 s.
        pub unanswered: u64,
        /// Pauses between sentences of free speech.
        pub sentence_pauses: u64,
        /// Pauses inside sentences of free speech.
        pub mid_sentence_pauses: u64,
        /// Replies that were heard to their end.
        pub complete_replies: u64,
        /// Words in `complete_replies`.
        pub reply_words: u64,
        /// End of the turn to the first frame of the reply.
        pub voice_to_voice: LatencyHistogram,
        /// End of a tool turn to the first frame of the result.
        pub answer: LatencyHistogram,
        /// First frame of a barge-in to the last agent frame.
        pub barge_in_silence: LatencyHistogram,
        /// Longest silence of each turn while the caller waited for the agent.
        pub dead_air: LatencyHistogram,
    }
}

/// The groups that a turn is counted in.
pub(crate) struct TurnLabels<'a> {
    /// The period of the wait for the reply.
    pub period: Period,
    /// The period of the whole exchange, which differs if a fault began during the reply.
    pub reply_period: Period,
    pub warm_up_end: Duration,
    pub caller_type: &'a str,
    pub trunk: &'a str,
}

impl Metrics {
    pub(crate) fn record_turn(&mut self, turn: &TurnMeasurement, labels: &TurnLabels) {
        if turn.has_failover {
            self.failover_dead_air.record(turn.dead_air);
            self.dead_air_after_fault.record(turn.dead_air_after_fault);
        }
        let latency = turn.get_voice_to_voice();
        let series_index = get_window_index(turn.end_time);
        (self.series.entry(series_index).or_default()).record_or_infinite(latency);
        *self.stutter_series.entry(series_index).or_default() += u64::from(turn.has_stutter);
        if labels.period == Period::Steady {
            let window_index = get_window_index(turn.end_time - labels.warm_up_end);
            self.windows
                .entry(window_index)
                .or_default()
                .record_or_infinite(latency);
        }
        if labels.reply_period == Period::Steady {
            self.reply_exposure.record(turn.reply_exposure);
        }
        self.update_groups(labels.period, turn, labels, TurnMetrics::record_turn);
        self.update_groups(labels.reply_period, turn, labels, TurnMetrics::record_reply);
    }

    fn update_groups(
        &mut self,
        period: Period,
        turn: &TurnMeasurement,
        labels: &TurnLabels,
        update: fn(&mut TurnMetrics, &TurnMeasurement),
    ) {
        match period {
            Period::WarmUp => update(&mut self.warm_up_turns, turn),
            Period::Fault => update(&mut self.fault_turns, turn),
            Period::Steady => {
                update(&mut self.steady_turns, turn);
                if turn.kind.is_free_speech() {
                    update(&mut self.free_speech_turns, turn);
                }
                let tool_use = if turn.kind.uses_tool() {
                    "tool"
                } else {
                    "no_tool"
                };
                for (split, key) in [
                    (&mut self.by_caller_type, labels.caller_type),
                    (&mut self.by_trunk, labels.trunk),
                    (&mut self.by_tool_use, tool_use),
                ] {
                    update(split.entry(key.to_owned()).or_default(), turn);
                }
            }
        }
    }

    /// Returns the turns of the whole run.
    pub fn get_all_turns(&self) -> TurnMetrics {
        let mut turns = self.steady_turns.clone();
        turns.merge(&self.warm_up_turns);
        turns.merge(&self.fault_turns);
        turns
    }
}

impl TurnMetrics {
    /// Records what is known when the reply starts.
    fn record_turn(&mut self, turn: &TurnMeasurement) {
        self.count += 1;
        self.cut_offs += u64::from(turn.is_cut_off);
        self.early_starts += u64::from(turn.is_early_start);
        self.overlaps += u64::from(turn.has_overlap);
        self.fillers += u64::from(turn.has_filler);
        self.unanswered += u64::from(turn.reply_delay.is_none());
        self.sentence_pauses += turn.sentence_pause_count;
        self.mid_sentence_pauses += turn.mid_sentence_pause_count;
        self.voice_to_voice
            .record_or_infinite(turn.get_voice_to_voice());
        if let Some(duration) = turn.barge_in_silence {
            self.barge_in_silence.record(duration);
        }
    }

    /// Records the rest of the exchange.
    fn record_reply(&mut self, turn: &TurnMeasurement) {
        self.exchange_count += 1;
        self.stutters += u64::from(turn.has_stutter);
        let is_approval = turn.kind == TurnKind::Approval;
        self.repeats += u64::from(turn.is_requested_again && !is_approval);
        self.consent_repeats += u64::from(turn.is_requested_again && is_approval);
        if turn.is_reply_complete {
            self.complete_replies += 1;
            self.reply_words += turn.reply_word_count;
        }
        if turn.kind.uses_tool() && (turn.answer_delay.is_some() || turn.is_answer_missing) {
            self.answer
                .record_or_infinite(turn.answer_delay.filter(|_| !turn.is_cut_off));
        }
        self.dead_air.record(turn.dead_air);
    }
}

pub(crate) fn get_window_index(time: Duration) -> u64 {
    time.as_secs() / WINDOW.as_secs()
}
