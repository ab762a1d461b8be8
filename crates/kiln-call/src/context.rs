//! What a host passes to a call with each input, and what it gets back.

use bytes::Bytes;
use kiln_protocol::frame::AgentFrame;
use kiln_protocol::ingest::{SetFence, Transfer};
use kiln_protocol::record::{CloseReason, Record};
use kiln_protocol::sequence::Append;
use kiln_protocol::{Epoch, Timestamp};

use crate::{Metrics, Prompts, Receipt, RequestId, Settings, StageRequest, Stamp};

/// Inputs and output buffers that all calls of one host share.
///
/// The host sets `now` and the client's fields before each input and drains `frames` and
/// `outputs` after it.
#[derive(Debug, Default)]
pub struct Context {
    /// The host's monotonic time.
    pub now: Timestamp,
    /// The call's stream on its ingest connection; copied into each agent frame.
    pub stream: u32,
    /// The newest client clock value up to which the call's input has been handled, including the
    /// input being passed. It stamps agent frames and records.
    pub client_clock_us: u64,
    /// When that value arrived. `None` stands for `now`.
    pub client_heard_at: Option<Timestamp>,
    /// The client has announced the long fence.
    pub has_long_fence: bool,
    /// The last time that the host was paused or had no log quorum, which explains a silent client.
    pub last_outage_at: Timestamp,
    /// The state of the worker pools.
    pub load: LoadHint,
    /// Settings of all calls.
    pub settings: Settings,
    /// The synthesized fixed prompts.
    pub prompts: Prompts,
    /// Agent frames for the client. They follow any [`Output::Fence`] of the same input.
    pub frames: Vec<AgentFrame>,
    /// All other outputs, in order.
    pub outputs: Vec<Output>,
    /// Totals over all calls.
    pub metrics: Metrics,
}

impl Context {
    pub(crate) fn get_stamp(&self) -> Stamp {
        Stamp {
            clock: Timestamp::from_micros(self.client_clock_us),
            received_at: self.client_heard_at.unwrap_or(self.now),
        }
    }
}

/// How much optional work the worker pools can take.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LoadHint {
    /// Attempts on a partial transcript need this confidence. Above 1 stops speculation.
    pub min_speculation_confidence: f32,
    /// Synthesize only for final transcripts.
    pub is_tts_saturated: bool,
    /// An interrupted reply would have to wait for a `tts` slot.
    pub has_tts_backlog: bool,
    /// What the first `tts` request of a reply should hold.
    pub first_clause: FirstClause,
    /// The time that the `asr` workers declare for a final. It raises `final_timeout_ms`.
    pub asr_compute_ms: u32,
    /// The audio of a turn's earlier utterances that the `asr` workers ask for.
    pub asr_context_ms: u32,
}

/// The size of a reply's first `tts` request. `journal/synthesis-load.md` compares them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FirstClause {
    /// The whole reply if it arrives before its audio is needed, and otherwise its first words.
    #[default]
    Timely,
    /// The whole reply, even if it then starts late. In a full pool, the rest would wait for a slot
    /// in the middle of a sentence.
    Whole,
    /// Only the first words, because the pool cannot start whole replies in time.
    Short,
}

/// Something that the host must do for a call.
#[derive(Debug)]
pub enum Output {
    /// Append `record` to the call's log, after the frames passed so far.
    Append {
        /// The record.
        record: Box<Record>,
        /// To be passed to [`crate::Call::handle_durable`] once a quorum has synced the record.
        receipt: Option<Receipt>,
    },
    /// Tell the client and the workers that epochs below `epoch` are cancelled.
    ///
    /// This ends the call's earlier `reasoning` and `tts` requests. Requests to the other stages
    /// outlive attempts.
    Fence {
        /// The lowest live epoch.
        epoch: Epoch,
        /// When the speech or revision that caused the cancellation reached the host.
        invalidated_at: Timestamp,
    },
    /// Tell the client to discard the agent frames that it has not played.
    Pause,
    /// Grant or revoke the client's long fence. Pass its answer to [`crate::Call::handle_fence_confirmation`].
    SetFence(SetFence),
    /// Send a request to a worker. Answer with [`crate::Call::handle_response`] or
    /// [`crate::Call::handle_request_failure`].
    Start(Box<StageRequest>),
    /// Send audio to an `asr` stream.
    AsrAudio {
        /// The stream.
        id: RequestId,
        /// Index in the call of the first frame of `audio`.
        first_frame: u32,
        /// Consecutive frames.
        audio: Bytes,
        /// Indexes in the call of the frames in `audio` that were lost.
        lost_frames: Vec<u32>,
        /// The utterance ends with this audio. Its final transcript ends the stream.
        finalize: bool,
        /// No decision awaits this audio's partial transcript.
        is_mid_speech: bool,
    },
    /// Append to the sequence of a business key, and pass the result to
    /// [`crate::Call::handle_sequence`]. The call repeats this until it gets one.
    AppendToSequence {
        /// The entry and its key.
        append: Box<Append>,
        /// The number of earlier attempts. Use another zone for each.
        attempt: u32,
    },
    /// Raise a speculative request to committed priority.
    Promote(RequestId),
    /// Cancel a request whose epoch is still live.
    Abort(RequestId),
    /// Ask the client to hang up or to transfer the call.
    EndCall(CloseReason, Option<Box<Transfer>>),
    /// Deliver the webhook of this transfer attempt, and then call [`crate::Call::handle_transfer_announcement`].
    AnnounceTransfer(u32),
    /// The end of the conversation is durable, so the client can be released. The call remains
    /// hosted while it finishes its actions.
    LineClosed(CloseReason),
    /// The call's last record is durable. Drop the call.
    Closed(CloseReason),
}
