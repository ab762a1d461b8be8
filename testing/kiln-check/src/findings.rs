//! The checker's results, which can be serialized and merged across machines.
//!
//! # Limits of the checks
//!
//! - On a carrier leg a fixed prompt's epoch comes from the log, so after the last record before a takeover only a barge-in can show it to be stale.
//! - With a network, a gateway that sends late with old RTP timestamps, or that reads its input with a steady lag, looks like the network. Runs on loopback tell them apart.
//! - Packet counters are totals. A lost packet that is no such frame, as one after a hang-up, can hide a frame that a gateway lost.
//! - A late Twilio generator can miss a talk-over, because the frames of one read share a timestamp.
//! - The first packets of a new leg have no faster one to compare with, so their delay counts against the platform.
//! - Twilio's audio has no timestamps, so there a network's delay can cause a `talk_overs` or `stale_audio` finding.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use kiln_protocol::CallId;
use serde::{Deserialize, Serialize};

use crate::ledger::CallFacts;

/// Explanations kept for each key. Counts are never truncated.
pub(crate) const MAX_EXAMPLES_PER_KEY: usize = 10;

/// A kind of broken promise.
///
/// The caller has heard a word if at least half of its frames arrived, and its end unless the network lost
/// that: at most 40 ms of a number. The hold counts from the last approving word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKey {
    /// An acknowledged frame is missing, changed, repeated or out of order in the log.
    FramesLost,
    /// A word is not in the committed transcripts exactly once and in order.
    WordsLost,
    /// Audio arrived over 100 ms after its epoch was cancelled. 500 ms of continuous speech counts as a
    /// cancellation, whatever the log says.
    StaleAudio,
    /// Agent audio arrived out of order, twice or with a hole.
    AudioDisorder,
    /// A reply answers no committed transcript, or contradicts the ledger.
    WrongReplies,
    /// The agent started during the caller's speech, or in a pause that cannot end a turn.
    TalkOvers,
    /// The claims system got a request that was not committed, approved or released.
    ActionsUncommitted,
    /// An action took effect twice.
    ActionsDuplicated,
    /// A committed action was abandoned.
    ActionsMissing,
}

impl ViolationKey {
    /// Every key.
    pub const ALL: [Self; 9] = [
        Self::FramesLost,
        Self::WordsLost,
        Self::StaleAudio,
        Self::AudioDisorder,
        Self::WrongReplies,
        Self::TalkOvers,
        Self::ActionsUncommitted,
        Self::ActionsDuplicated,
        Self::ActionsMissing,
    ];
}

/// The key's name in reports, such as `frames_lost`.
impl fmt::Display for ViolationKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One broken promise and its evidence. Times count from the start of the call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub key: ViolationKey,
    /// The call's id, or its caller's number if it has no log.
    pub call: String,
    /// The evidence.
    pub explanation: String,
    /// The frames of both directions around the violation, one event on each line.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub packet_trace: String,
    /// Present if packet counters can show that these frames never reached the gateway.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreceived_at: Option<LossSite>,
}

/// Where the network may have lost frames that the log lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossSite {
    /// The gateway's host.
    pub host: IpAddr,
    /// See [`UnreceivedFrames::at_leg_ends`].
    pub is_at_leg_end: bool,
}

/// The `frames_lost` that may never have reached one host.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct UnreceivedFrames {
    /// The sequence numbers of later packets showed the gateway that these were missing.
    pub within_legs: u64,
    /// These precede a leg's first packet or follow its last, so the gateway may not have been listening.
    pub at_leg_ends: u64,
}

impl std::ops::AddAssign for UnreceivedFrames {
    fn add_assign(&mut self, other: Self) {
        self.within_legs += other.within_legs;
        self.at_leg_ends += other.at_leg_ends;
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} in call {}: {}",
            self.key, self.call, self.explanation
        )
    }
}

/// The number of violations of each key, with examples.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    /// Has every key.
    pub counts: BTreeMap<ViolationKey, u64>,
    /// The first few violations of each key.
    pub examples: Vec<Violation>,
}

impl Default for Violations {
    fn default() -> Self {
        Self {
            counts: ViolationKey::ALL.map(|key| (key, 0)).into(),
            examples: Vec::new(),
        }
    }
}

impl Violations {
    /// Counts the violations of all keys.
    pub fn count_all(&self) -> u64 {
        self.counts.values().sum()
    }

    pub(crate) fn add(
        &mut self,
        key: ViolationKey,
        count: u64,
        call: impl fmt::Display,
        explanation: String,
    ) {
        self.add_at_host(key, count, call, explanation, None);
    }

    /// Returns whether the violation became an example.
    pub(crate) fn add_at_host(
        &mut self,
        key: ViolationKey,
        count: u64,
        call: impl fmt::Display,
        explanation: String,
        unreceived_at: Option<LossSite>,
    ) -> bool {
        *self.counts.entry(key).or_default() += count;
        self.add_example(Violation {
            key,
            call: call.to_string(),
            explanation,
            packet_trace: String::new(),
            unreceived_at,
        })
    }

    /// Examples that packet counters may yet excuse have their own limit, so they displace no others.
    fn add_example(&mut self, violation: Violation) -> bool {
        let get_kind = |example: &Violation| {
            (
                example.key,
                example.unreceived_at.map(|site| site.is_at_leg_end),
            )
        };
        let examples =
            (self.examples.iter()).filter(|other| get_kind(other) == get_kind(&violation));
        let has_room = examples.count() < MAX_EXAMPLES_PER_KEY;
        self.examples.extend(has_room.then_some(violation));
        has_room
    }
}

/// How much was checked.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedCounts {
    /// Calls.
    pub calls: u64,
    /// Caller frames compared with the log.
    pub caller_frames: u64,
    /// Agent frames.
    pub agent_frames: u64,
    /// Committed turns.
    pub turns: u64,
    /// Words in the committed replies to them.
    pub reply_words: u64,
    /// Logged changes of epoch.
    pub cancellations: u64,
    /// Payments in the ledger.
    pub payouts: u64,
    /// Reports that calls committed while the claims system did not answer.
    pub reports: u64,
    /// Those of `reports` that the ledger has.
    pub filed_reports: u64,
}

/// Why something that looks like a violation is none. The report's `excused` object counts each use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exemption {
    /// The frames went only to gateways that were killed, or frozen or cut off for over 60 s. They start from
    /// 500 ms before the fault to 5 s after it, and the log has a gap there: a new leg, or loss flags from a
    /// gateway that got none of them.
    FramesInGatewayGaps,
    /// At most 2 s of carrier frames crossed or followed the agent's hang-up or transfer. With a network, up to
    /// 500 ms of logged frames may have overtaken one.
    FramesAfterClose,
    /// TCP had not acknowledged these Twilio frames when their stream closed, and they are its last 10 or their
    /// gateway had a fault. If audio follows, the log must have a gap.
    FramesUnconfirmed,
    /// One agent frame came from a gateway that was frozen, or up to 5 from one that was cut off, in a call
    /// that lost a leg.
    FramesHeldByGateways,
    /// Agent frames that left the gateway in time by their RTP timestamps, and arrived too late.
    FramesHeldInTransit,
    /// Starts and barge-ins at which the network still held the caller's speech.
    SpeechHeldInTransit,
    /// With a network between carrier and gateway, the packet arrived after its gap was logged, and a
    /// `LatePacket` record has its audio.
    FramesInLatePackets,
    /// Cancellations after which audio is stale at only one bound of an uncertain time.
    InconclusiveStaleAudio,
    /// Starts that are a talk-over at only one bound of an uncertain time.
    InconclusiveTalkOvers,
    /// RTP sequence numbers are missing, which explains a hole but not a repeat.
    AgentPacketsLost,
    /// Backchannels, and courtesies in a hold.
    WordsOutsideTurns,
    /// The one turn that was open when the call ended.
    WordsInOpenTurn,
    /// The word or key is in a late transcript or in late packets. The caller then heard that the agent had
    /// missed something, the same question again, or that the refusal in it, or of the approval in it, took
    /// effect.
    WordsInLateTranscripts,
    /// It is in a late transcript, and the call ended before the caller answered a later reply, heard "anything
    /// else?" or the agent decided to hang up with the word's audio in the log.
    LateWordsAtCallEnd,
    /// The key reached no gateway, or one that may lose frames, and a copy without keys, such as Twilio's
    /// second stream, fed the log.
    KeysMissingFromCopy,
    /// The word before a protected pause was not recognized, and over half of its frames were lost or late.
    StartsAfterDamagedWord,
    /// The tool gave a lookup up, and told the agent so. Any other result needs a ledger entry.
    LookupsTimedOut,
    /// Before an upgrade, version 3 of the claims agent noted a contact number that the caller said in that
    /// turn and then corrected. Only later versions promise to confirm it.
    ContactNumbersOfReleasedAgent,
}

/// How often each exemption was used. Unused ones are absent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExemptionCounts(BTreeMap<Exemption, u64>);

impl ExemptionCounts {
    /// Returns the uses of `exemption`.
    pub fn get_count(&self, exemption: Exemption) -> u64 {
        self.0.get(&exemption).copied().unwrap_or(0)
    }

    /// Iterates over the used exemptions and their counts.
    pub fn iter_counts(&self) -> impl Iterator<Item = (Exemption, u64)> {
        self.0.iter().map(|(exemption, count)| (*exemption, *count))
    }

    /// Counts the caller frames that reached a gateway during their call and are not in the log.
    pub fn count_lost_frames(&self) -> u64 {
        self.get_count(Exemption::FramesInGatewayGaps)
    }

    pub(crate) fn add(&mut self, exemption: Exemption, count: u64) {
        if count > 0 {
            *self.0.entry(exemption).or_default() += count;
        }
    }
}

/// Callers by the final state of their payout, across redials.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutCounts {
    /// Approved and not withdrawn.
    pub approved: u64,
    /// Those of `approved` that the ledger paid.
    pub paid: u64,
    /// Withdrawn within the hold, or before any payment.
    pub withdrawn: u64,
    /// Paid, and withdrawn only after the hold.
    pub withdrawn_late: u64,
    /// Unpaid and left to an operator.
    pub parked: u64,
    /// Those of `approved` and `parked` whose call the end of the run closed.
    pub parked_at_run_end: u64,
    /// Unpaid and still being retried.
    pub retrying: u64,
    /// Those of `approved` that are unpaid because the call ended during the only approval.
    pub unfinished: u64,
}

/// The events of one turn, in milliseconds after the caller's last word.
///
/// All but `heard_ms` are counted in logged frames, so they lack the frames' way to the controller.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnPhases {
    /// The delivery of that word's last frame, on the caller's clock.
    pub end_time_us: u64,
    /// The final transcript reached the controller.
    pub final_transcript_ms: i64,
    /// The reply's first words did.
    pub first_words_ms: i64,
    /// Its first audio did.
    pub first_audio_ms: i64,
    /// The turn policy's wait ended.
    pub wait_end_ms: i64,
    /// The controller started to send the audio.
    pub sent_ms: i64,
    /// The audio arrived at the platform's edge.
    pub heard_ms: i64,
}

/// The measurements that need both the caller's record and the log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timings {
    /// Each spoken turn whose reply was heard.
    pub turns: Vec<TurnPhases>,
    /// From each decision of a controller to stop audio that was playing, to its last frame.
    pub stops_to_silence: Vec<Duration>,
}

/// The calls that changed their controller or their gateway, for any reason.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveCounts {
    /// Those that changed either.
    pub count: u64,
    /// Those that a controller took over.
    pub controller: u64,
    /// Those whose audio another gateway played.
    pub gateway: u64,
}

/// The results for any number of calls, before the ledger is checked.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The violations so far.
    pub violations: Violations,
    /// What was checked so far.
    pub checked: CheckedCounts,
    /// The exemptions used so far.
    pub excused: ExemptionCounts,
    /// The calls that moved so far.
    pub moved_calls: MoveCounts,
    /// The timings so far.
    pub timings: Timings,
    /// By gateway host, the `frames_lost` that the gateway blamed on the network, or could not detect.
    /// They remain violations unless packet counters confirm that they never arrived.
    pub unreceived_frames: BTreeMap<IpAddr, UnreceivedFrames>,
    /// Calls whose log was checked although it lacked the end of the call.
    pub(crate) unsettled_call_count: u64,
    /// Calls whose log could not be read. Their ledger entries are not compared with it.
    pub(crate) unchecked_calls: BTreeSet<CallId>,
    pub(crate) calls: Vec<CallFacts>,
}

impl Findings {
    /// Lists the reasons why the check is incomplete.
    pub fn list_problems(&self) -> Vec<String> {
        [
            (self.unsettled_call_count, "call logs still lacked the end of their call, so the check may have read only a prefix"),
            (self.unchecked_calls.len() as u64, "calls are unchecked, because their logs could not be read back before the timeout"),
        ]
        .into_iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, problem)| format!("{count} {problem}"))
        .collect()
    }

    /// Adds the findings for other calls.
    pub fn merge(&mut self, other: Self) {
        self.unsettled_call_count += other.unsettled_call_count;
        for (key, count) in other.violations.counts {
            *self.violations.counts.entry(key).or_default() += count;
        }
        for example in other.violations.examples {
            self.violations.add_example(example);
        }
        self.checked.calls += other.checked.calls;
        self.checked.caller_frames += other.checked.caller_frames;
        self.checked.agent_frames += other.checked.agent_frames;
        self.checked.turns += other.checked.turns;
        self.checked.reply_words += other.checked.reply_words;
        self.checked.cancellations += other.checked.cancellations;
        for (exemption, count) in other.excused.0 {
            self.excused.add(exemption, count);
        }
        self.moved_calls.count += other.moved_calls.count;
        self.moved_calls.controller += other.moved_calls.controller;
        self.moved_calls.gateway += other.moved_calls.gateway;
        self.timings.turns.extend(other.timings.turns);
        (self.timings.stops_to_silence).extend(other.timings.stops_to_silence);
        for (host, count) in other.unreceived_frames {
            *self.unreceived_frames.entry(host).or_default() += count;
        }
        self.unchecked_calls.extend(other.unchecked_calls);
        self.calls.extend(other.calls);
    }
}

/// The verdict on a run.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The broken promises.
    pub violations: Violations,
    /// What was checked.
    pub checked: CheckedCounts,
    /// The exemptions used.
    pub excused: ExemptionCounts,
    /// The payouts.
    pub payouts: PayoutCounts,
    /// What followed the first few approvals that were not paid.
    pub unpaid_examples: Vec<(CallId, String)>,
}
