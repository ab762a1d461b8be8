//! Retains a shed call's input until its controller has room for it.

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{OfferBacklog, client_control};

use super::Client;
use crate::CallHandle;
use crate::call::State;

impl<Id: Copy + Eq> Client<Id> {
    /// Returns whether the controller has shed the call, for want of capacity. Its `EndRequested` then
    /// follows no words of the agent, so tell the caller before you close the call.
    pub fn is_shed(&self, handle: CallHandle) -> bool {
        (self.calls.get(handle.index())).is_some_and(|call| call.withheld_from.is_some())
    }

    /// If the caller's turn had ended when the call was shed, counts the frames that the controller had
    /// not handled. Without a sound in those, she can be told at once.
    pub fn count_frames_after_turn(&mut self, handle: CallHandle) -> Option<u32> {
        let call = self.calls.get_mut(handle.index())?;
        let clock_us = call.turn_end_clock_us?;
        let frames = (self.retention).gather_frames(&mut call.unacknowledged_frames);
        let later_frames = frames
            .iter()
            .filter(|frame| frame.client_clock_us >= clock_us);
        Some(later_frames.count() as u32)
    }

    pub(super) fn withhold_input(&mut self, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        call.withheld_from.get_or_insert(call.next_sequence);
    }

    /// Tells the controller of a shed call that its input is complete.
    pub(super) fn offer_backlog(&mut self, handle: CallHandle) {
        let call = &self.calls[handle.index()];
        if let (State::Attached(route), Some(_)) = (call.state, call.withheld_from) {
            let offer = client_control::Kind::OfferBacklog(OfferBacklog {});
            self.connections[route.connection_index].push_control(route.stream, offer);
        }
    }

    pub(super) fn send_backlog(&mut self, now: Timestamp, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        let (State::Attached(route), Some(sequence)) = (call.state, call.withheld_from.take())
        else {
            return;
        };
        call.restart_timers(now);
        let connection = &mut self.connections[route.connection_index];
        for (_, control) in
            (call.unacknowledged_controls.iter()).filter(|control| control.0 >= sequence)
        {
            connection.push_control(route.stream, control.clone());
        }
        let frames = self
            .retention
            .gather_frames(&mut call.unacknowledged_frames);
        let frames = frames.iter().filter(|frame| frame.sequence >= sequence);
        connection.push_frames(route.stream, frames);
    }
}
