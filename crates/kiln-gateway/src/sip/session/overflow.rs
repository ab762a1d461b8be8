//! Talks to a caller who is not admitted, on a leg that no controller knows.
//!
//! The dialog stays the same when the call changes between such a leg and an admitted one. A re-INVITE moves
//! the audio, so the new leg starts as it does after a failover, and the carrier learns the call's id.

use std::time::Duration;

use kiln_archive::{AttemptId, AttemptState, CallbackCarrier};
use kiln_net::read_unix_ms;
use kiln_protocol::CallId;
use kiln_protocol::record::{CloseReason, PlayoutEvidence};
use tokio::time::{Instant, sleep, sleep_until};

use super::{PendingMove, Phase, Role, Session, Wakeup};
use crate::leg::{CarrierState, Command, Leg, LegEvent, LocalCaller};
use crate::overflow::{
    ACCEPT_KEY, CALLBACK_WAIT_TIMEOUT, Caller, KEY_TIMEOUT, PROMPT_INTERVAL, Prompt, REFUSAL_DELAY,
};
use crate::request_pacer::Priority;

/// The wait for the ACK or the answer that starts a leg's audio.
const MEDIA_TIMEOUT: Duration = Duration::from_secs(120);
/// The silence before a first prompt, whose start a carrier may clip, and after a last one, which it has yet to play.
const PROMPT_MARGIN: Duration = Duration::from_millis(400);

/// The dialog has ended, or a BYE was sent or received.
struct HungUp;

enum Interruption<T> {
    Completed(T),
    PromptFinished,
    Accepted,
}

enum WaitOutcome {
    Admitted,
    CallbackRequested,
    /// The wait has timed out, or the gateway is draining.
    Expired,
}

/// A caller's position in the queue.
struct Wait {
    since_unix_ms: u64,
    deadline: Instant,
    is_callback: bool,
}

impl Session {
    /// Applies the policy to a new caller. Returns when the call is admitted or over.
    pub(super) async fn serve_refused_caller(&mut self, caller: &Caller) {
        _ = self.apply_policy(caller, read_unix_ms()).await;
    }

    /// Releases a caller who has heard the apology, or moves the dialog to a local leg and queues the caller.
    pub(super) async fn serve_dropped_caller(&mut self) {
        let overflow = self.server.overflow.clone();
        let caller = (self.state.caller.clone()).filter(|_| {
            overflow.has_queue() && self.phase == Phase::Active && !self.is_offer_pending
        });
        let Some(caller) = caller else {
            return self.rescue_call();
        };
        let Some(leg) = self.server.link.start_local_leg(LocalCaller::Dropped).await else {
            return self.rescue_call();
        };
        self.leg.send_command(Command::StopPlayout).await;
        self.replace_leg(leg, None).await;
        _ = self
            .apply_policy(&caller, overflow.compute_head_position())
            .await;
    }

    /// Greets a caller who has answered a callback. Returns the attempt's outcome once the call is admitted or over.
    pub(super) async fn serve_callback(
        &mut self,
        caller: &Caller,
        attempt: AttemptId,
    ) -> AttemptState {
        let Ok(true) = self.greet_callback().await else {
            self.close_call(CloseReason::AgentHungUp).await;
            return AttemptState::Unanswered;
        };
        let wait = Wait {
            since_unix_ms: attempt.callback.requested_unix_ms,
            deadline: Instant::now() + CALLBACK_WAIT_TIMEOUT,
            is_callback: true,
        };
        if let Ok(WaitOutcome::Expired) = self
            .wait_in_queue(caller, &wait, [Prompt::CallbackHold; 2])
            .await
        {
            _ = self.say_last_prompt(Prompt::CallbackConfirmation).await;
        }
        AttemptState::Failed
    }

    /// Returns whether the caller accepts. An answering machine does not.
    async fn greet_callback(&mut self) -> Result<bool, HungUp> {
        self.wait_for_media().await?;
        for _ in 0..2 {
            self.start_prompt(Prompt::CallbackGreeting).await;
            if matches!(
                self.serve_until(std::future::pending::<()>()).await?,
                Interruption::Accepted
            ) || matches!(
                self.serve_until(sleep(KEY_TIMEOUT)).await?,
                Interruption::Accepted
            ) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn apply_policy(&mut self, caller: &Caller, since_unix_ms: u64) -> Result<(), HungUp> {
        let overflow = self.server.overflow.clone();
        self.wait_for_media().await?;
        let wait = Wait {
            since_unix_ms,
            deadline: Instant::now() + overflow.get_max_wait(),
            is_callback: false,
        };
        let prompt = match overflow.offers_callback(caller, CallbackCarrier::Sip) {
            true => Prompt::CallbackOffer,
            false => Prompt::Hold,
        };
        let mut first_prompt = prompt;
        if overflow.has_queue() {
            overflow.counters.increment("overflow_calls_queued");
            loop {
                match self
                    .wait_in_queue(caller, &wait, [first_prompt, prompt])
                    .await?
                {
                    WaitOutcome::Admitted => return Ok(()),
                    WaitOutcome::Expired => break,
                    WaitOutcome::CallbackRequested => {}
                }
                self.leg
                    .send_command(Command::PlayPrompt(Default::default()))
                    .await;
                // The request is completed even if the caller hangs up at once.
                let (overflow, caller) = (overflow.clone(), caller.clone());
                let request = tokio::spawn(async move {
                    overflow.store_callback(&caller, CallbackCarrier::Sip).await
                });
                if let Ok(true) = self.serve_to_completion(request).await? {
                    return self.say_last_prompt(Prompt::CallbackConfirmation).await;
                }
                first_prompt = Prompt::CallbackFailure;
            }
        }
        overflow.counters.increment("overflow_calls_announced");
        self.say_last_prompt(Prompt::Announcement).await
    }

    /// Plays `next_prompt` once, and then repeats `prompt`.
    async fn wait_in_queue(
        &mut self,
        caller: &Caller,
        wait: &Wait,
        [mut next_prompt, prompt]: [Prompt; 2],
    ) -> Result<WaitOutcome, HungUp> {
        let (overflow, link) = (self.server.overflow.clone(), self.server.link.clone());
        let mut prompt_at = Some(Instant::now() + PROMPT_MARGIN * wait.is_callback.into());
        loop {
            let mut next_turn =
                std::pin::pin!(overflow.wait_for_turn(wait.since_unix_ms, wait.is_callback));
            let turn = loop {
                let event = async {
                    tokio::select! {
                        turn = &mut next_turn => Some(turn),
                        () = sleep_until(prompt_at.unwrap_or(wait.deadline).min(wait.deadline)) => None,
                        () = link.wait_until_draining() => None,
                    }
                };
                match self.serve_until(event).await? {
                    Interruption::Completed(Some(turn)) => break turn,
                    Interruption::Completed(None)
                        if Instant::now() >= wait.deadline || link.is_draining() =>
                    {
                        return Ok(WaitOutcome::Expired);
                    }
                    Interruption::Completed(None) => {
                        prompt_at = None;
                        self.start_prompt(std::mem::replace(&mut next_prompt, prompt))
                            .await;
                    }
                    Interruption::PromptFinished => {
                        prompt_at = Some(Instant::now() + PROMPT_INTERVAL)
                    }
                    Interruption::Accepted if prompt == Prompt::CallbackOffer => {
                        return Ok(WaitOutcome::CallbackRequested);
                    }
                    Interruption::Accepted => {}
                }
            };
            let mut missed = Vec::new();
            if self.request_admission(caller, &mut missed).await? {
                return Ok(WaitOutcome::Admitted);
            }
            self.serve_recording(sleep(REFUSAL_DELAY), &mut missed)
                .await?;
            drop(turn);
            for interruption in missed {
                match interruption {
                    Interruption::Accepted if prompt == Prompt::CallbackOffer => {
                        return Ok(WaitOutcome::CallbackRequested);
                    }
                    Interruption::PromptFinished => {
                        prompt_at = Some(Instant::now() + PROMPT_INTERVAL)
                    }
                    _ => {}
                }
            }
        }
    }

    /// Returns whether the caller is admitted. From the request on, any gateway may adopt the dialog, so
    /// only a hang-up interrupts it.
    async fn request_admission(
        &mut self,
        caller: &Caller,
        missed: &mut Vec<Interruption<()>>,
    ) -> Result<bool, HungUp> {
        // The new call's owners are numbered from 0 again.
        self.state.owner_offset = self.state.dialog.get_owner_number();
        let state = CarrierState::Sip(Box::new(self.state.clone())).encode();
        let source = caller.build_source(PlayoutEvidence::Reports, Some(state), true);
        let mut leg = self.server.link.start_leg(source).await;
        let result = self.serve_recording(leg.wait_until_started(), missed).await;
        if result.is_err() {
            leg.send_command(Command::Close(CloseReason::CallerHungUp))
                .await;
        }
        let Ok(call) = result? else {
            return Ok(false);
        };
        self.server.overflow.record_admission(caller);
        self.server
            .overflow
            .counters
            .increment("overflow_calls_admitted");
        self.replace_leg(leg, Some(call.credentials.call_id)).await;
        Ok(true)
    }

    async fn replace_leg(&mut self, leg: Leg, call_id: Option<CallId>) {
        (self.leg, self.call_id, self.role) = (leg, call_id, Role::Owner);
        (self.is_adopted, self.is_established) = (true, false);
        self.is_offer_stale = self.is_offer_pending;
        // The new leg's packet numbers start anew, which must not reuse an SRTP key.
        self.state.negotiation.local_key = None;
        self.state.negotiation.update_local_key();
        let ticket = self.server.pacer.issue_ticket(Priority::Failover);
        self.pending_move = Some(PendingMove::new(ticket, None));
        if self.configure_media().await {
            self.start_move().await;
        }
    }

    async fn wait_for_media(&mut self) -> Result<(), HungUp> {
        let mut timeout = std::pin::pin!(sleep(MEDIA_TIMEOUT));
        while !self.is_established {
            if self
                .serve_wakeup(&mut timeout)
                .await?
                .is_some_and(|event| matches!(event, Interruption::Completed(())))
            {
                self.close_call(CloseReason::Lost).await;
                return Err(HungUp);
            }
        }
        self.serve_to_completion(sleep(PROMPT_MARGIN)).await
    }

    async fn start_prompt(&self, prompt: Prompt) {
        let audio = self.server.overflow.get_audio(prompt);
        self.leg.send_command(Command::PlayPrompt(audio)).await;
    }

    async fn say_last_prompt(&mut self, prompt: Prompt) -> Result<(), HungUp> {
        let frame_count = self.server.overflow.get_audio(prompt).len() as u32;
        self.start_prompt(prompt).await;
        // `PromptFinished` could be that of the previous prompt, and a pause of the gateway prolongs this one.
        let mut missed = Vec::new();
        let duration = kiln_protocol::FRAME_DURATION * frame_count;
        self.serve_recording(sleep(duration), &mut missed).await?;
        while !(missed.iter()).any(|event| matches!(event, Interruption::PromptFinished)) {
            missed.push(self.serve_until(std::future::pending()).await?);
        }
        self.serve_to_completion(sleep(PROMPT_MARGIN)).await?;
        self.close_call(CloseReason::AgentHungUp).await;
        Ok(())
    }

    async fn serve_to_completion<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T, HungUp> {
        self.serve_recording(future, &mut Vec::new()).await
    }

    /// Serves the dialog until `future` completes, and appends the interruptions to `missed`.
    async fn serve_recording<T>(
        &mut self,
        future: impl Future<Output = T>,
        missed: &mut Vec<Interruption<()>>,
    ) -> Result<T, HungUp> {
        let mut future = std::pin::pin!(future);
        loop {
            missed.push(match self.serve_until(&mut future).await? {
                Interruption::Completed(output) => return Ok(output),
                Interruption::PromptFinished => Interruption::PromptFinished,
                Interruption::Accepted => Interruption::Accepted,
            });
        }
    }

    async fn serve_until<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<Interruption<T>, HungUp> {
        let mut future = std::pin::pin!(future);
        loop {
            if let Some(interruption) = self.serve_wakeup(&mut future).await? {
                return Ok(interruption);
            }
        }
    }

    /// Waits for `future`, or handles one event of the dialog.
    async fn serve_wakeup<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<Option<Interruption<T>>, HungUp> {
        if self.phase.is_terminated() {
            return Err(HungUp);
        }
        let wakeup = tokio::select! {
            output = future => return Ok(Some(Interruption::Completed(output))),
            wakeup = self.wait_for_wakeup() => wakeup,
        };
        Ok(match wakeup {
            Wakeup::Leg(LegEvent::KeyPressed(ACCEPT_KEY)) => Some(Interruption::Accepted),
            Wakeup::Leg(LegEvent::PromptFinished) => Some(Interruption::PromptFinished),
            wakeup => {
                self.handle_wakeup(wakeup).await;
                None
            }
        })
    }
}
