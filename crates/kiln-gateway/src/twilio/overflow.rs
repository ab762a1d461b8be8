//! Talks to a caller who is not admitted, in TwiML alone. The state is in each webhook's path, so any gateway
//! continues the call, and it needs no stream.

use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use kiln_archive::{AttemptId, AttemptState, CallbackCarrier};
use kiln_net::read_unix_ms;
use tokio::time::{Instant, sleep, timeout_at};

use super::twiml::{self, escape_xml};
use super::urls::PublicUrls;
use super::webhook::{Form, Webhooks};
use crate::overflow::{
    ACCEPT_KEY, CALLBACK_WAIT_TIMEOUT, Caller, KEY_TIMEOUT, Overflow, OverflowPolicy,
    PROMPT_INTERVAL, Prompt, REFUSAL_DELAY,
};

/// How long a webhook waits in the gateway's queue. With a controller's ringing, this is under its read timeout.
const POLL_DURATION: Duration = Duration::from_secs(4);
const RETRY_POLICY: &str = "#rc=5&rp=ct,rt,5xx&ct=1000&rt=10000";

/// What a webhook under `/twilio/overflow/` continues.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// Kiln has dropped the call, and the caller has heard the apology.
    Dropped,
    Wait(Wait),
    /// A callback has been answered.
    Greet(AttemptId),
    /// Its greeting has got a key.
    Accept(AttemptId),
    /// Its call has ended.
    Report(AttemptId),
}

/// A caller's position in the queue. Times are Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Wait {
    since_ms: u64,
    deadline_ms: u64,
    prompt_ms: u64,
    offers_callback: bool,
    attempt: Option<AttemptId>,
}

impl Step {
    pub fn parse(segments: &[&str]) -> Option<Self> {
        Some(match *segments {
            ["dropped"] => Self::Dropped,
            ["greet", attempt] => Self::Greet(AttemptId::parse(attempt)?),
            ["accept", attempt] => Self::Accept(AttemptId::parse(attempt)?),
            ["report", attempt] => Self::Report(AttemptId::parse(attempt)?),
            ["wait", since, deadline, prompt, kind] => Self::Wait(Wait {
                since_ms: since.parse().ok()?,
                deadline_ms: deadline.parse().ok()?,
                prompt_ms: prompt.parse().ok()?,
                offers_callback: kind == "offer",
                attempt: AttemptId::parse(kind),
            }),
            _ => return None,
        })
    }

    pub fn build_url(self, urls: &PublicUrls) -> String {
        let path = match self {
            Self::Dropped => "dropped".to_owned(),
            Self::Greet(attempt) => format!("greet/{attempt}"),
            Self::Accept(attempt) => format!("accept/{attempt}"),
            Self::Report(attempt) => format!("report/{attempt}"),
            Self::Wait(wait) => {
                let kind = if wait.offers_callback {
                    "offer"
                } else {
                    "hold"
                };
                let kind = wait
                    .attempt
                    .map_or(kind.to_owned(), |attempt| attempt.to_string());
                format!(
                    "wait/{}/{}/{}/{kind}",
                    wait.since_ms, wait.deadline_ms, wait.prompt_ms
                )
            }
        };
        format!(
            "{}/twilio/overflow/{path}{RETRY_POLICY}",
            urls.webhook_prefix
        )
    }

    fn build_redirect(self, urls: &PublicUrls) -> String {
        format!("<Redirect>{}</Redirect>", escape_xml(&self.build_url(urls)))
    }

    /// Runs `verbs`, and posts a key that is pressed during them or `timeout` after them.
    fn build_gather(self, urls: &PublicUrls, verbs: &str, timeout: Duration) -> String {
        let (action, timeout_s) = (escape_xml(&self.build_url(urls)), timeout.as_secs());
        format!(r#"<Gather numDigits="1" timeout="{timeout_s}" action="{action}">{verbs}</Gather>"#)
    }
}

fn build_say(overflow: &Overflow, prompt: Prompt) -> String {
    format!(
        "<Say>{}</Say>",
        escape_xml(overflow.settings.get_text(prompt))
    )
}

fn build_farewell(overflow: &Overflow, prompt: Prompt) -> String {
    format!(
        "<Response>{}<Hangup/></Response>",
        build_say(overflow, prompt)
    )
}

/// Returns the verbs that follow the apology, if the policy has any.
pub(super) fn build_rescue(overflow: &Overflow, urls: &PublicUrls) -> Option<String> {
    match overflow.get_redirect_target() {
        Some(target) => Some(twiml::build_final_dial(target, None)),
        None => overflow
            .has_queue()
            .then(|| Step::Dropped.build_redirect(urls)),
    }
}

/// Returns the TwiML for a caller whom the cluster has refused, and who has waited since `since_ms`.
pub(super) fn build_refusal(
    overflow: &Overflow,
    caller: &Caller,
    since_ms: u64,
    urls: &PublicUrls,
) -> String {
    if let Some(target) = overflow.get_redirect_target() {
        overflow.counters.increment("overflow_calls_redirected");
        return format!(
            "<Response>{}<Hangup/></Response>",
            twiml::build_final_dial(target, None)
        );
    }
    if overflow.has_queue() {
        overflow.counters.increment("overflow_calls_queued");
        let wait = Wait {
            since_ms,
            deadline_ms: read_unix_ms() + overflow.get_max_wait().as_millis() as u64,
            prompt_ms: 0,
            offers_callback: overflow.offers_callback(caller, CallbackCarrier::Twilio),
            attempt: None,
        };
        return build_wait(overflow, wait, urls);
    }
    if overflow.settings.policy == OverflowPolicy::Busy {
        return twiml::REJECT.to_owned();
    }
    overflow.counters.increment("overflow_calls_announced");
    build_farewell(overflow, Prompt::Announcement)
}

/// Says the prompt if that is due, and returns to the queue.
fn build_wait(overflow: &Overflow, mut wait: Wait, urls: &PublicUrls) -> String {
    let now_ms = read_unix_ms();
    if now_ms < wait.prompt_ms {
        return format!(
            "<Response>{}{}</Response>",
            twiml::PAUSE,
            Step::Wait(wait).build_redirect(urls)
        );
    }
    wait.prompt_ms = now_ms + (PROMPT_INTERVAL + KEY_TIMEOUT).as_millis() as u64;
    let step = Step::Wait(wait);
    let verbs = match wait.offers_callback {
        true => step.build_gather(
            urls,
            &build_say(overflow, Prompt::CallbackOffer),
            KEY_TIMEOUT,
        ),
        false if wait.attempt.is_some() => build_say(overflow, Prompt::CallbackHold),
        false => build_say(overflow, Prompt::Hold),
    };
    format!("<Response>{verbs}{}</Response>", step.build_redirect(urls))
}

impl Webhooks {
    pub async fn continue_overflow(
        self: Arc<Self>,
        step: Step,
        form: &Form,
        urls: &PublicUrls,
    ) -> Result<String, StatusCode> {
        let overflow = self.failover.overflow.clone();
        let mut caller = form.parse_caller().ok_or(StatusCode::BAD_REQUEST)?;
        let has_accepted = form
            .get_field("Digits")
            .is_some_and(|digits| digits.as_bytes() == [ACCEPT_KEY]);
        let mut wait = match step {
            Step::Report(attempt) => {
                let state = match form.get_field("CallStatus") {
                    Some("failed") => AttemptState::Failed,
                    _ => AttemptState::Unanswered,
                };
                overflow
                    .callbacks
                    .iter()
                    .for_each(|callbacks| callbacks.finish_attempt(attempt, state));
                return Ok("<Response/>".to_owned());
            }
            _ if form.has_call_ended() => return Ok(twiml::HANG_UP.to_owned()),
            Step::Dropped => {
                return Ok(build_refusal(
                    &overflow,
                    &caller,
                    overflow.compute_head_position(),
                    urls,
                ));
            }
            Step::Accept(attempt) if has_accepted => Wait {
                since_ms: attempt.callback.requested_unix_ms,
                deadline_ms: read_unix_ms() + CALLBACK_WAIT_TIMEOUT.as_millis() as u64,
                prompt_ms: 0,
                offers_callback: false,
                attempt: Some(attempt),
            },
            Step::Greet(attempt) | Step::Accept(attempt) => {
                let greeting = build_say(&overflow, Prompt::CallbackGreeting);
                let gather = Step::Accept(attempt).build_gather(urls, &greeting, KEY_TIMEOUT);
                return Ok(format!("<Response>{gather}{gather}<Hangup/></Response>"));
            }
            Step::Wait(wait) => wait,
        };
        if wait.offers_callback && has_accepted {
            if overflow
                .store_callback(&caller, CallbackCarrier::Twilio)
                .await
            {
                return Ok(build_farewell(&overflow, Prompt::CallbackConfirmation));
            }
            wait.offers_callback = overflow.offers_callback(&caller, CallbackCarrier::Twilio);
            wait.prompt_ms = read_unix_ms() + PROMPT_INTERVAL.as_millis() as u64;
            let (say, step) = (
                build_say(&overflow, Prompt::CallbackFailure),
                Step::Wait(wait),
            );
            return Ok(format!(
                "<Response>{say}{}</Response>",
                step.build_redirect(urls)
            ));
        }
        if let Some(attempt) = wait.attempt {
            // The form of an outbound call lacks the number that selects the agent.
            caller = overflow
                .read_caller(attempt.callback)
                .await
                .unwrap_or(caller);
        }
        let (poll_end, is_callback) = (Instant::now() + POLL_DURATION, wait.attempt.is_some());
        while read_unix_ms() < wait.deadline_ms {
            let Ok(_turn) =
                timeout_at(poll_end, overflow.wait_for_turn(wait.since_ms, is_callback)).await
            else {
                return Ok(build_wait(&overflow, wait, urls));
            };
            if let Ok(document) = self.clone().open_call(&caller, form, urls, true).await {
                overflow.counters.increment("overflow_calls_admitted");
                return Ok(document);
            }
            sleep(REFUSAL_DELAY).await;
        }
        Ok(match wait.attempt.zip(overflow.callbacks.as_ref()) {
            Some((attempt, callbacks)) => {
                callbacks.finish_attempt(attempt, AttemptState::Failed);
                build_farewell(&overflow, Prompt::CallbackConfirmation)
            }
            None => {
                overflow.counters.increment("overflow_calls_announced");
                build_farewell(&overflow, Prompt::Announcement)
            }
        })
    }
}
