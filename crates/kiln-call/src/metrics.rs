//! Totals over all calls of a host.

use kiln_protocol::node::Histogram;

macro_rules! define_metrics {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counters and histograms since the host started.
        #[derive(Clone, Debug, Default)]
        pub struct Metrics {
            $($(#[$doc])* pub $name: u64,)*
            /// From the arrival of a turn's last word to the first frame of its reply.
            pub reply_latency: Histogram,
        }

        impl Metrics {
            /// Returns each counter's name and value.
            pub fn list_counters(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
                [$((stringify!($name), self.$name),)*].into_iter()
            }
        }
    };
}

define_metrics! {
    /// Committed caller turns.
    turns,
    /// Committed turns that continued the previous one, because the caller had only paused.
    continued_turns,
    /// Attempts at a turn. Each starts before the turn is known to have ended.
    speculation_attempts,
    /// Attempts that were cancelled before their commit.
    speculation_misses,
    /// Replies that started over 20 ms after their turn's wait ended.
    late_replies,
    /// Replies and prompts that the caller's words cancelled.
    barge_ins,
    /// Fillers played.
    fillers,
    /// Prompts played after silence, a sound without words or a gap.
    reprompts,
    /// Utterances sent to a new `asr` stream.
    asr_replays,
    /// `reasoning` and `tts` requests that failed or timed out.
    stage_failures,
    /// Frames of replies that `tts` has returned.
    synthesized_frames,
    /// Those that a cancellation discarded before they had played.
    discarded_frames,
    /// Times that playout went back to the client's position.
    rewinds,
    /// Cancellations that waited for the client to leave the long fence.
    deferred_raises,
    /// Tool requests without a known outcome.
    action_retries,
    /// Appends to the sequence of a business key that got no answer in time.
    sequence_retries,
    /// Requests for consent that ended without an approval or a refusal.
    actions_withdrawn,
    /// Actions left to an operator.
    actions_parked,
    /// Calls transferred because the platform could not continue.
    platform_failures,
    /// Transfers that went to the default desk because the plan's desk does not exist.
    unknown_desks,
    /// Desks that rang before their webhook was delivered.
    transfer_webhook_timeouts,
}
