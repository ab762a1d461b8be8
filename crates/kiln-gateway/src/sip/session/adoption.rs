//! Continues another gateway's dialog, as a new leg of the call.

use std::sync::Arc;
use std::time::Duration;

use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use tokio::time::timeout;

use super::{Input, Session, SessionState, is_success};
use crate::leg::{CallSource, CarrierState, Command, Leg};
use crate::sip::server::{DialogQueue, SipServer};

/// Allows three transmissions of the re-INVITE, and ends before the draining gateway's next attempt.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(1800);

/// Takes over a failed gateway's call. The log decides between competing gateways, so the fence
/// comes before the re-INVITE. If that gateway is still running, it refuses the claim.
pub(in crate::sip) async fn adopt_call(
    server: Arc<SipServer>,
    queue: DialogQueue,
    credentials: CallCredentials,
    mut state: SessionState,
) {
    let mut leg = server
        .link
        .start_leg(CallSource::Handover(credentials))
        .await;
    leg.send_command(Command::ClaimLeg {
        carrier_sequence: 0,
    })
    .await;
    let Ok(call) = leg.wait_until_started().await else {
        return;
    };
    // The state read after the fence may be newer than the one in the adoption request.
    if let Some(CarrierState::Sip(logged_state)) = CarrierState::decode(&call.carrier_state) {
        state = *logged_state;
    }
    state.dialog.start_leg(call.leg_number);
    let session = offer_session(server, queue, leg, call.credentials.call_id, state).await;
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
    state.dialog.start_handover(attempt);
    let mut session = offer_session(server, queue, leg, call_id, state).await;
    let exchange = async {
        loop {
            match session.queue.receiver.recv().await? {
                Input::Response(_, response) => {
                    return response.filter(|response| is_success(response));
                }
                input => session.handle_input(input).await,
            }
        }
    };
    let Ok(Some(response)) = timeout(HANDOVER_TIMEOUT, exchange).await else {
        return;
    };
    session.handle_reinvite_response(Some(&response)).await;
    run_adopted_session(session).await;
}

/// Claims the leg with the CSeq of the re-INVITE, which orders the gateways as the carrier does.
async fn run_adopted_session(session: Session) {
    let carrier_sequence = session.state.dialog.local_sequence();
    session
        .leg
        .send_command(Command::ClaimLeg { carrier_sequence })
        .await;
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
