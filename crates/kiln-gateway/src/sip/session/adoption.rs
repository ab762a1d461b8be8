//! Continues another gateway's dialog, as a new leg of the call.

use std::sync::Arc;
use std::time::Duration;

use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use rsipstack::sip::Method;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{Input, Session, SessionState, is_success};
use crate::leg::{CallSource, CarrierState, Command, Leg, LegOutcome};
use crate::sip::server::{DialogQueue, SipServer};

/// With a working cluster, a running gateway that has the audio claims its leg within this time.
const RECLAIM_DELAY: Duration = Duration::from_secs(2);

/// Takes over a failed gateway's call. The log decides between competing gateways, so the fence
/// comes before the re-INVITE. If that gateway is still running, it refuses the claim.
pub(in crate::sip) async fn adopt_call(
    server: Arc<SipServer>,
    queue: DialogQueue,
    credentials: CallCredentials,
    mut state: SessionState,
) {
    let call_id = credentials.call_id;
    let mut leg = server
        .link
        .start_leg(CallSource::Handover(credentials))
        .await;
    leg.send_command(Command::ClaimLeg {
        carrier_sequence: 0,
    })
    .await;
    let call = match leg.wait_until_started().await {
        Ok(call) => call,
        // The failed gateway may not have sent its BYE, and a second one is harmless.
        Err(LegOutcome::Completed) => {
            state.dialog.start_leg(u16::MAX);
            return Session::new(server, queue, leg, call_id, state).send_bye(false);
        }
        Err(_) => return,
    };
    // The state read after the fence may be newer than the one in the adoption request.
    if let Some(CarrierState::Sip(logged_state)) = CarrierState::decode(&call.carrier_state) {
        state = *logged_state;
    }
    state.dialog.start_leg(call.leg_number);
    let session = offer_session(server, queue, leg, call_id, state).await;
    run_adopted_session(session).await;
}

/// Takes over a draining gateway's call. The re-INVITE comes first and this gateway retains the
/// audio, while the old leg logs what it received before the move. So no frame is lost.
pub(in crate::sip) async fn receive_handover(
    server: Arc<SipServer>,
    queue: DialogQueue,
    credentials: CallCredentials,
    mut state: SessionState,
    attempt: u32,
) {
    let call_id = credentials.call_id;
    let leg = server
        .link
        .start_leg(CallSource::Handover(credentials))
        .await;
    let (notifier, mut first_frame) = oneshot::channel();
    leg.send_command(Command::NotifyOnFrame(notifier)).await;
    state.dialog.start_handover(attempt);
    let mut session = offer_session(server, queue, leg, call_id, state).await;
    // The carrier can accept the re-INVITE until its transaction ends, so there is no earlier timeout
    // than that of a stalled leg. Audio shows an acceptance whose response is lost or late.
    loop {
        tokio::select! {
            Some(input) = session.queue.receiver.recv() => match input {
                Input::Response(_, Some(response)) if is_success(&response) => {
                    break session.handle_reinvite_response(Some(&response)).await;
                }
                Input::Response(..) => return,
                input => session.handle_input(input).await,
            },
            result = &mut first_frame => match result {
                Ok(()) => break,
                Err(_) => return,
            },
        }
    }
    run_adopted_session(session).await;
}

async fn run_adopted_session(session: Session) {
    session.claim_leg().await;
    session.run().await;
}

/// Creates the session and sends the re-INVITE with this gateway's addresses.
async fn offer_session(
    server: Arc<SipServer>,
    queue: DialogQueue,
    leg: Leg,
    call_id: CallId,
    mut state: SessionState,
) -> Session {
    state.negotiation.update_local_key();
    let mut session = Session::new(server, queue, leg, call_id, state);
    session.is_adopted = true;
    if session.configure_media().await {
        session.send_reinvite().await;
    }
    session
}

impl Session {
    /// Claims the leg with the CSeq of the re-INVITE, which orders the gateways as the carrier does.
    async fn claim_leg(&self) {
        let carrier_sequence = self.state.dialog.local_sequence();
        self.leg
            .send_command(Command::ClaimLeg { carrier_sequence })
            .await;
    }

    /// Handles a leg that was granted after its re-INVITE. An adoption in between has higher CSeq
    /// numbers, so the carrier accepts its requests until it has seen one of this leg's.
    pub(super) async fn fence_earlier_legs(&mut self, leg_number: u16) {
        let has_skipped_leg = self.state.dialog.has_skipped_leg(leg_number);
        self.state.dialog.start_leg(leg_number);
        if has_skipped_leg && !self.phase.is_terminated() {
            // OPTIONS moves no audio, so an adopter that already has some can still log it in order.
            self.send_request(Method::Options, Vec::new(), Vec::new());
            self.state.negotiation.skip_versions(leg_number.into());
            self.reclaim_at = Some(Instant::now() + RECLAIM_DELAY);
        }
        self.save_state().await;
    }

    /// Sends a re-INVITE, in case a superseded gateway's reached the carrier before the fence.
    pub(super) async fn reclaim_media(&mut self) {
        let must_wait = self.is_offer_pending || self.server.link.had_outage_within(RECLAIM_DELAY);
        self.reclaim_at = must_wait.then(|| Instant::now() + RECLAIM_DELAY / 4);
        if !must_wait {
            self.send_reinvite().await;
            self.claim_leg().await;
        }
    }
}
