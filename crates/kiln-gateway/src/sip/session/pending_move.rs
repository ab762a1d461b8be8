//! Queues a new owner's re-INVITE while the carrier limits requests.

use std::pin::Pin;
use std::time::Duration;

use rsipstack::sip::Response;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{Role, Session};
use crate::leg::Command;
use crate::request_pacer::{Permit, Priority, Ticket};
use crate::sip::client::read_throttle_delay;

/// The state of a move to this gateway, from its invitation until the carrier accepts it.
pub(super) struct PendingMove {
    ticket: Ticket,
    stage: Stage,
    /// Present while the controller is told that the move waits for the carrier.
    withdrawal: Option<oneshot::Receiver<()>>,
}

enum Stage {
    /// The gateway is not the owner yet. A planned move has its permit already.
    Attaching(Option<Permit>),
    Queued(Pin<Box<dyn Future<Output = Permit> + Send + Sync>>),
    /// The re-INVITE has no final response.
    Sent(Permit),
}

pub(super) enum MoveEvent {
    Permitted(Permit),
    Withdrawn,
}

impl PendingMove {
    pub fn new(mut ticket: Ticket, permit: Option<Permit>) -> Self {
        // The former owner stops playing, so the caller now waits as in a failover.
        ticket.priority = ticket.priority.min(Priority::Failover);
        Self {
            ticket,
            stage: Stage::Attaching(permit),
            withdrawal: None,
        }
    }

    /// Returns the next event of a move that is queued. A request that was sent cannot be withdrawn.
    pub async fn wait_for_event(pending_move: &mut Option<Self>) -> MoveEvent {
        let Some(Self {
            stage: Stage::Queued(permit),
            withdrawal,
            ..
        }) = pending_move
        else {
            return std::future::pending().await;
        };
        tokio::select! {
            biased;
            Some(_) = async { Some(withdrawal.as_mut()?.await) } => MoveEvent::Withdrawn,
            permit = permit => MoveEvent::Permitted(permit),
        }
    }
}

impl Session {
    /// Sends the new owner's re-INVITE, or queues it. A former owner's is not queued, because that
    /// owner is muted until any response.
    pub(super) async fn start_move(&mut self) {
        let Some(pending_move) = self
            .pending_move
            .as_mut()
            .filter(|_| !self.is_offer_pending)
        else {
            return self.send_reinvite().await;
        };
        let permit = match &mut pending_move.stage {
            Stage::Attaching(permit) => permit.take(),
            _ => None,
        };
        match permit.or_else(|| self.server.pacer.try_acquire_permit()) {
            Some(permit) => self.handle_move_event(MoveEvent::Permitted(permit)).await,
            None => self.queue_move(Duration::ZERO).await,
        }
    }

    pub(super) async fn handle_move_event(&mut self, event: MoveEvent) {
        match (event, &mut self.pending_move) {
            (MoveEvent::Permitted(permit), Some(pending_move)) => {
                pending_move.stage = Stage::Sent(permit);
                self.send_reinvite().await;
            }
            _ => {
                self.pending_move = None;
                self.leg.send_command(Command::EndSource).await;
            }
        }
    }

    /// Tells the controller to wait, because the carrier has responded to this gateway.
    pub(super) async fn report_move(&mut self) {
        if let Some(pending_move) = &mut self.pending_move
            && pending_move.withdrawal.is_none()
            && let Some(call_id) = self.call_id
        {
            pending_move.withdrawal = Some(self.leg.report_move(call_id).await);
        }
    }

    /// Records the final response to a re-INVITE. Returns whether that is queued again.
    pub(super) async fn requeue_throttled_move(&mut self, response: Option<&Response>) -> bool {
        let Some(pending_move) = &mut self.pending_move else {
            return false;
        };
        let delay = response.and_then(read_throttle_delay);
        if let Stage::Sent(permit) =
            std::mem::replace(&mut pending_move.stage, Stage::Attaching(None))
        {
            permit.record_response(delay.is_some());
        }
        match delay.filter(|_| self.role == Role::Owner) {
            Some(delay) => self.queue_move(delay).await,
            None => self.pending_move = None,
        }
        self.pending_move.is_some()
    }

    async fn queue_move(&mut self, delay: Duration) {
        // The controller limits the wait.
        self.expires_at = None;
        if let Some(PendingMove { ticket, stage, .. }) = &mut self.pending_move {
            let (pacer, ticket) = (self.server.pacer.clone(), *ticket);
            *stage = Stage::Queued(Box::pin(async move {
                sleep(delay).await;
                pacer.acquire_permit(ticket).await
            }));
        }
        self.report_move().await;
    }
}
