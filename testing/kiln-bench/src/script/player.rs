//! Plays one script on a running cluster.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail};
use kiln_audio::g711::ULAW_SILENCE;
use kiln_protocol::{Audio, CallId, FRAME_BYTES, Timestamp};

use super::Script;
use super::behavior::ScriptBehavior;
use crate::FRAME_DURATION;
use crate::metrics::Metrics;
use crate::session::{FinishedCall, Session, SessionSettings};
use crate::timeline::{CallEvent, EndReason};
use crate::transport::rtcp::Reception;
use crate::transport::{
    CallKey, Disconnection, NetworkTransport, Transport, TransportEvent, TransportEventKind,
};

pub(crate) const CALL: CallKey = CallKey(0);

/// Receives a scripted call's progress.
pub trait ScriptListener {
    /// The platform admitted the call at `start`, from which event times count.
    fn handle_answer(&mut self, call_id: CallId, start: Timestamp);

    /// The caller did, heard or measured something.
    fn handle_event(&mut self, time: Duration, event: &CallEvent);
}

/// The result of [`play_script`].
pub struct PlayedCall {
    /// The call's outcome and history.
    pub call: FinishedCall,
    /// The μ-law samples of the caller and of the agent.
    pub channels: [Vec<u8>; 2],
}

/// Passes calls through and keeps their audio.
pub(crate) struct RecordingTransport<'a> {
    pub inner: &'a mut dyn NetworkTransport,
    pub channels: [Vec<u8>; 2],
    pub is_released: bool,
    has_rtcp: bool,
}

impl Transport for RecordingTransport<'_> {
    fn read_clock(&self) -> Timestamp {
        self.inner.read_clock()
    }

    fn has_acknowledgements(&self) -> bool {
        self.inner.has_acknowledgements()
    }

    fn dial(&mut self, call: CallKey, caller_number: &str, zone: u32) {
        self.inner.dial(call, caller_number, zone);
    }

    fn send_frame(&mut self, now: Timestamp, call: CallKey, audio: Option<&Audio>) -> bool {
        self.channels[0].extend(audio.unwrap_or(&kiln_audio::SILENT_FRAME));
        self.inner.send_frame(now, call, audio)
    }

    fn press_key(&mut self, call: CallKey, key: u8) {
        self.inner.press_key(call, key);
    }

    fn send_report(&mut self, call: CallKey, reception: &Reception) {
        if self.has_rtcp {
            self.inner.send_report(call, reception);
        }
    }

    fn disconnect(&mut self, call: CallKey, disconnection: Disconnection) {
        self.inner.disconnect(call, disconnection);
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        let event = self.inner.poll_event()?;
        self.is_released |= matches!(event.kind, TransportEventKind::Released(_));
        if let TransportEventKind::AgentFrame { audio, .. } = &event.kind {
            let [caller_samples, agent_samples] = &mut self.channels;
            // One frame of jitter leaves no hole in the agent's speech.
            if agent_samples.len() + FRAME_BYTES < caller_samples.len() {
                agent_samples.resize(caller_samples.len(), ULAW_SILENCE);
            }
            agent_samples.extend(audio);
        }
        Some(event)
    }
}

impl<'a> RecordingTransport<'a> {
    /// Dials [`CALL`], and returns its id and the time of the answer.
    pub fn place_call(
        inner: &'a mut dyn NetworkTransport,
        caller_number: &str,
        zone: u32,
    ) -> Result<(Self, CallId, Timestamp)> {
        let mut transport = RecordingTransport {
            inner,
            channels: Default::default(),
            is_released: false,
            has_rtcp: true,
        };
        transport.dial(CALL, caller_number, zone);
        let (call_id, start) = loop {
            let event = transport.wait_for_event()?;
            match event.kind {
                TransportEventKind::Answered(call_id) => break (call_id, event.time),
                TransportEventKind::Released(cause) => {
                    bail!("the cluster did not admit the call: {cause}")
                }
                _ => {}
            }
        };
        Ok((transport, call_id, start))
    }

    /// Every transport ends a dial or a disconnection with an event within its own timeout.
    pub fn wait_for_event(&mut self) -> Result<TransportEvent> {
        loop {
            if let Some(event) = self.poll_event() {
                return Ok(event);
            }
            self.inner.exchange_io(self.read_clock() + FRAME_DURATION)?;
        }
    }
}

/// Places a call, speaks `script` and returns when the call is released.
pub fn play_script(
    script: &Script,
    transport: &mut dyn NetworkTransport,
    listener: &mut impl ScriptListener,
) -> Result<PlayedCall> {
    if let Some(number) = &script.dialled_number {
        transport.set_dialled_number(number);
    }
    let (mut transport, call_id, start) =
        RecordingTransport::place_call(transport, &script.caller_number, 0)?;
    listener.handle_answer(call_id, start);

    let settings = SessionSettings {
        key: CALL,
        call_id,
        seed: 0,
        caller_number: &script.caller_number,
        trunk: None,
        schedule: Rc::default(),
        run_start: start,
        answer_time: Duration::ZERO,
        has_acknowledgements: transport.has_acknowledgements(),
        has_keyless_copy: transport.has_keyless_copy(),
    };
    transport.has_rtcp = script.has_rtcp;
    let mut session = Session::new(ScriptBehavior::new(script), settings);
    let mut metrics = Metrics::default();
    let mut reported_count = 0;
    let mut report_events = |timeline: &[(Duration, CallEvent)]| {
        for (time, event) in &timeline[std::mem::replace(&mut reported_count, timeline.len())..] {
            listener.handle_event(*time, event);
        }
    };
    let reason = loop {
        if let Err(reason) = advance_session(&mut session, &mut transport, &mut metrics) {
            break reason;
        }
        report_events(session.read_timeline());
        transport.inner.exchange_io(session.get_deadline())?;
    };

    let end_time = transport.read_clock() - start;
    session.end_call(end_time, reason, &mut transport);
    report_events(session.read_timeline());
    let (_, mut closing_session) = session.close(reason);
    while !transport.is_released {
        closing_session.handle_event(&transport.wait_for_event()?, &mut metrics);
    }
    Ok(PlayedCall {
        call: closing_session.finish(end_time, &mut metrics),
        channels: transport.channels,
    })
}

fn advance_session(
    session: &mut Session<ScriptBehavior>,
    transport: &mut RecordingTransport,
    metrics: &mut Metrics,
) -> Result<(), EndReason> {
    while let Some(event) = transport.poll_event() {
        session.handle_event(&event, metrics)?;
    }
    session.send_due_frames(transport.read_clock(), transport, metrics)
}
