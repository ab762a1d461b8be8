//! OpenTelemetry spans, built from archived calls so that live calls pay nothing for them.
//!
//! The trace id is the call id. The span tree is call, turn, attempt, stage.

use std::ops::Range;
use std::time::Duration;

use kiln_archive::Manifest;
use kiln_net::read_unix_ms;
use kiln_protocol::{CallId, Message};
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData};
use rayon::prelude::*;

use crate::detail::{decode_records, list_actions, list_attempts, to_milliseconds};
use crate::{Admin, Error};

/// The index sequence number of the last exported call.
const TRACE_CURSOR: &str = "traces";
const CALLS_PER_QUERY: u32 = 10_000;
const CALLS_PER_REQUEST: usize = 50;
/// Older calls are skipped, so that enabling traces does not export the whole archive.
const MAX_CALL_AGE_MS: u64 = 6 * 60 * 60 * 1000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// OTLP/HTTP forbids a retry after any other status.
const RETRYABLE_STATUSES: [u16; 4] = [429, 502, 503, 504];

impl Admin {
    /// Sends the spans of newly archived calls to `traces_url`, if it is set. After a retryable
    /// failure, the next call continues with the batch that failed.
    pub fn export_traces(&self, client: &reqwest::Client) -> Result<(), Error> {
        let Some(url) = &self.settings.traces_url else {
            return Ok(());
        };
        self.index.refresh()?;
        let mut calls = self
            .index
            .list_calls_after(self.index.get_cursor(TRACE_CURSOR)?, CALLS_PER_QUERY)?;
        let Some(&(last_sequence, _)) = calls.last() else {
            return Ok(());
        };
        calls.retain(|(_, call_id)| call_id.unix_ms() + MAX_CALL_AGE_MS > read_unix_ms());
        for batch in calls.chunks(CALLS_PER_REQUEST) {
            let manifests = batch.par_iter().filter_map(|&(_, call_id)| {
                self.reader.archive().read_manifest(call_id).transpose()
            });
            let traces: Vec<Vec<Span>> = manifests
                .map(|manifest| build_spans(&manifest?))
                .collect::<Result<_, _>>()?;
            let request = client
                .post(url)
                .header("content-type", "application/x-protobuf")
                .timeout(REQUEST_TIMEOUT);
            let body = encode_request(traces.into_iter().flatten().collect());
            let response = crate::RUNTIME.block_on(async { request.body(body).send().await })?;
            let status = response.status();
            if RETRYABLE_STATUSES.contains(&status.as_u16()) {
                response.error_for_status()?;
            } else if !status.is_success() {
                tracing::warn!(%status, call_count = batch.len(), "`traces_url` rejected a batch of traces, which is skipped");
            }
            self.index
                .set_cursor(TRACE_CURSOR, batch[batch.len() - 1].0)?;
        }
        self.index.set_cursor(TRACE_CURSOR, last_sequence)
    }
}

/// `TracesData` has the same encoding as OTLP's `ExportTraceServiceRequest`.
fn encode_request(spans: Vec<Span>) -> Vec<u8> {
    let resource = Resource {
        attributes: vec![build_attribute("service.name", "kiln")],
        ..Default::default()
    };
    let scope_spans = vec![ScopeSpans {
        spans,
        ..Default::default()
    }];
    TracesData {
        resource_spans: vec![ResourceSpans {
            resource: Some(resource),
            scope_spans,
            ..Default::default()
        }],
    }
    .encode_to_vec()
}

/// Spans carry no transcript, number or label.
fn build_spans(manifest: &Manifest) -> Result<Vec<Span>, Error> {
    let records = decode_records(&manifest.records)?;
    let mut trace = Trace {
        call_id: manifest.call_id,
        spans: Vec::new(),
    };
    let call_span = trace.add_span(&[], "call", 0..to_milliseconds(manifest.frame_count), &[]);
    for attempts in list_attempts(&records).chunk_by(|left, right| left.turn == right.turn) {
        let turn = attempts[0]
            .turn
            .map_or("uncommitted".to_owned(), |turn| turn.to_string());
        let interval = attempts[0].start_ms..attempts[attempts.len() - 1].end_ms;
        let turn_span = trace.add_span(&call_span, "turn", interval, &[("kiln.turn", &turn)]);
        for attempt in attempts {
            let attributes = [
                ("kiln.epoch", &*attempt.epoch.to_string()),
                ("kiln.outcome", &attempt.outcome),
            ];
            let attempt_span = trace.add_span(
                &turn_span,
                "attempt",
                attempt.start_ms..attempt.end_ms,
                &attributes,
            );
            for stage in &attempt.stages {
                trace.add_span(
                    &attempt_span,
                    stage.stage,
                    stage.start_ms..stage.end_ms,
                    &[],
                );
            }
        }
    }
    for action in list_actions(manifest.call_id, &records) {
        let interval = action.committed_ms..action.finished_ms.unwrap_or(action.committed_ms);
        trace.add_span(
            &call_span,
            "action",
            interval,
            &[("kiln.tool", &action.tool)],
        );
    }
    Ok(trace.spans)
}

struct Trace {
    call_id: CallId,
    spans: Vec<Span>,
}

impl Trace {
    /// Adds a span and returns its id.
    fn add_span(
        &mut self,
        parent_id: &[u8],
        name: &str,
        interval_ms: Range<u64>,
        attributes: &[(&str, &str)],
    ) -> [u8; 8] {
        let span_id = (self.spans.len() as u64 + 1).to_be_bytes();
        let to_unix_ns =
            |offset_ms: u64| (self.call_id.unix_ms() + offset_ms).saturating_mul(1_000_000);
        self.spans.push(Span {
            trace_id: self.call_id.to_u128().to_be_bytes().into(),
            span_id: span_id.into(),
            parent_span_id: parent_id.into(),
            name: name.to_owned(),
            kind: SpanKind::Internal.into(),
            start_time_unix_nano: to_unix_ns(interval_ms.start),
            end_time_unix_nano: to_unix_ns(interval_ms.end),
            attributes: attributes
                .iter()
                .map(|(key, value)| build_attribute(key, value))
                .collect(),
            ..Default::default()
        });
        span_id
    }
}

fn build_attribute(key: &str, value: &str) -> KeyValue {
    let value = AnyValue {
        value: Some(any_value::Value::StringValue(value.to_owned())),
    };
    KeyValue {
        key: key.to_owned(),
        value: Some(value),
        ..Default::default()
    }
}
