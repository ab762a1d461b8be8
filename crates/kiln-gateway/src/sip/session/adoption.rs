//! Continues another gateway's dialog, as the call's new owner.

use std::sync::Arc;
use std::time::Duration;

use kiln_client::Invitation;
use tokio::time::timeout;

use super::{PendingMove, Role, Session, SessionState};
use crate::leg::{CallSource, CarrierState, Command, LegEvent, LegOutcome, Ownership};
use crate::request_pacer::Priority;
use crate::sip::server::{DialogQueue, SipServer};

/// The controller chose the moment of a planned move, and repeats its invitation at a later one.
const PLANNED_MOVE_TIMEOUT: Duration = Duration::from_secs(2);

/// Accepts a controller's invitation. The carrier hears of it only if the log makes this gateway the owner.
pub(in crate::sip) async fn adopt_call(
    server: Arc<SipServer>,
    queue: DialogQueue,
    invitation: Invitation,
    state: SessionState,
) {
    if invitation.is_carrier_unheard && state.is_signalling_down(&server.transport).await {
        return;
    }
    let ticket = server.pacer.issue_ticket(invitation.cause.into());
    // The owner plays until this gateway replaces it, so a planned move waits before that.
    let permit = match ticket.priority {
        Priority::Planned => {
            match timeout(PLANNED_MOVE_TIMEOUT, server.pacer.acquire_permit(ticket)).await {
                Ok(permit) => Some(permit),
                Err(_) => return,
            }
        }
        _ => None,
    };
    let call_id = invitation.credentials.call_id;
    let leg = server.link.start_leg(CallSource::Invited(invitation)).await;
    let mut session = Session::new(server, queue, leg, Some(call_id), state);
    session.is_adopted = true;
    session.pending_move = Some(PendingMove::new(ticket, permit));
    let ownership = loop {
        match session.leg.next_event().await {
            LegEvent::OwnershipChanged(Some(ownership)) => break ownership,
            // The failed gateway may not have sent its BYE, and a second one is harmless.
            LegEvent::Ended(LegOutcome::Completed) => {
                session.state.dialog.start_owner(u16::MAX);
                return session.send_bye(ticket.priority == Priority::Background);
            }
            LegEvent::Ended(_) => return,
            _ => {}
        }
    };
    session.handle_ownership(Some(ownership)).await;
    session.run().await;
}

impl Session {
    pub(super) async fn handle_ownership(&mut self, ownership: Option<Ownership>) {
        // The requests in between may go to another gateway.
        let keys = std::mem::take(&mut self.keys).flush_keys();
        self.press_keys(keys).await;
        self.role = if ownership.is_some() {
            Role::Owner
        } else {
            Role::Standby
        };
        let Some(Ownership {
            number,
            carrier_state,
        }) = ownership
        else {
            // The carrier can accept a re-INVITE until its transaction ends.
            if self.is_adopted && !self.is_established && !self.is_offer_pending {
                self.pending_move = None;
                self.leg.send_command(Command::EndSource).await;
            }
            return;
        };
        match CarrierState::decode(&carrier_state) {
            // A former owner keeps its keys, because the carrier may never have left it.
            Some(CarrierState::Sip(state)) if self.is_established => {
                self.state.dialog = state.dialog
            }
            Some(CarrierState::Sip(state)) => self.state = *state,
            _ => {}
        }
        if !self.is_established {
            self.state.negotiation.update_local_key();
        }
        let number = number.saturating_add(self.state.owner_offset);
        self.acknowledge_earlier_invites(number).await;
        self.is_offer_stale = self.is_offer_pending;
        self.state.dialog.start_owner(number);
        self.state.negotiation.start_owner(number);
        // Even an owner that has the audio offers again, or a delayed re-INVITE could take it for ever.
        if self.configure_media().await {
            self.start_move().await;
        }
    }

    /// A carrier whose 200 gets no ACK rejects other INVITEs, and ends the call after 32 s.
    async fn acknowledge_earlier_invites(&self, owner_number: u16) {
        let repeat_count = u32::from(self.server.credential.is_some());
        for first_sequence in self.state.dialog.list_earlier_invites(owner_number) {
            for sequence in first_sequence..=first_sequence + repeat_count {
                let ack = self.state.dialog.build_ack(sequence);
                // The re-INVITE that follows reports a connection that fails.
                if self
                    .server
                    .transport
                    .send_request(ack, self.state.protocol, self.connection.clone())
                    .await
                    .is_err()
                {
                    return;
                }
            }
        }
    }
}
