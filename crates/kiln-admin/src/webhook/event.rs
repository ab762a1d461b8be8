//! Builds the webhook's events from a call.

use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{Record, TransferStarted};
use serde_json::{Value, json};

use crate::CallState;
use crate::detail::{CallDetail, format_enum_name, to_milliseconds};
use crate::masking::Mask;

/// The length of a summary that consists of the caller's words.
const MAX_SUMMARY_WORD_COUNT: usize = 200;

#[derive(Clone)]
pub(super) struct Event {
    /// The `webhook-id`, which is the same in each repetition.
    pub id: String,
    pub body: String,
}

/// Returns the events of an ended call: each transfer that no controller delivered, and then the end.
pub(super) fn list_final_events(call: &CallDetail) -> Vec<Event> {
    let event_type = match call.listing.close_reason.as_deref() {
        _ if call.listing.state == CallState::Erased => return Vec::new(),
        Some("transferred") => "call.transferred",
        _ => "call.ended",
    };
    let is_announced = |attempt| {
        (call.records.iter()).any(|record| record.kind == Some(Kind::TransferAnnounced(attempt)))
    };
    let transfers = Vec::from_iter(call.records.iter().filter_map(get_transfer));
    let mut events = Vec::from_iter(
        (transfers.iter())
            .filter(|transfer| !is_announced(transfer.attempt))
            .filter_map(|transfer| build_transfer_event(call, transfer.attempt)),
    );
    let is_answered = |attempt| {
        (call.records.iter()).any(|record| record.kind == Some(Kind::TransferAnswered(attempt)))
    };
    let final_transfer = (transfers
        .iter()
        .find(|transfer| is_answered(transfer.attempt)))
    .or(transfers.last());
    let duration_ms = call.listing.duration_ms;
    events.push(Event {
        id: call.listing.id.to_string(),
        body: build_body(call, event_type, duration_ms, final_transfer.copied()),
    });
    events
}

/// Returns `None` if the call's records lack `attempt`.
pub(super) fn build_transfer_event(call: &CallDetail, attempt: u32) -> Option<Event> {
    let record = (call.records.iter())
        .find(|record| get_transfer(record).is_some_and(|transfer| transfer.attempt == attempt))?;
    let offset_ms = to_milliseconds(record.frame_count);
    Some(Event {
        id: format!("{}-{attempt}", call.listing.id),
        body: build_body(call, "call.transferring", offset_ms, get_transfer(record)),
    })
}

fn get_transfer(record: &Record) -> Option<&TransferStarted> {
    match &record.kind {
        Some(Kind::TransferStarted(transfer)) => Some(transfer),
        _ => None,
    }
}

/// `offset_ms` is the time of the event in the call.
fn build_body(
    call: &CallDetail,
    event_type: &str,
    offset_ms: u64,
    transfer: Option<&TransferStarted>,
) -> String {
    let mut shown = call.clone();
    (shown.attempts, shown.replies, shown.records) = Default::default();
    let mask = Mask::new(&call.records);
    let mut data = mask.mask_value(&shown);
    if let Some(fields) = data.as_object_mut() {
        fields.remove("has_recording");
    }
    let timestamp = crate::to_timestamp(call.listing.id.unix_ms() + offset_ms);
    let mut body = json!({ "type": event_type, "timestamp": timestamp });
    if let Some(transfer) = transfer {
        let summary = match &transfer.summary {
            Some(summary) => mask.mask_value(summary),
            None => join_caller_words(&data["transcript"]).into(),
        };
        body["transfer"] = json!({
            "attempt": transfer.attempt,
            "desk": transfer.desk,
            "reason": format_enum_name(transfer.reason().as_str_name()),
            "policy": data["labels"]["policy"],
            "claim": data["labels"]["claim"],
            "summary": summary,
        });
    }
    body["data"] = data;
    body.to_string()
}

/// Returns the first words that the caller says in the masked `transcript`.
fn join_caller_words(transcript: &Value) -> String {
    let words = (transcript.as_array().into_iter().flatten())
        .filter(|utterance| utterance["speaker"] == "caller" && utterance["kind"] == "speech")
        .filter_map(|utterance| utterance["text"].as_str())
        .flat_map(str::split_whitespace);
    Vec::from_iter(words.take(MAX_SUMMARY_WORD_COUNT)).join(" ")
}
