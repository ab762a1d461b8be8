# A waiting payout was sent despite a redial's objection

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** The archive returned during "Do you want me to cancel that payout?", or after "no, send it to my new account", "this is my mother's policy" or a goodbye at the question before it, and the payout went out.

**Cause.** The fix in `redial-cancelled-an-approval.md` stored its unconfirmed refusal only at the end of the call, and only if that one question was open.

**Fix.** It is stored silently as the question is asked. At the end of the call it is also stored after a doubted holder or account, or any unanswered question about the approval.

**Cost.** A payout that awaited the archive needs an operator even if the caller answers "no". A step stores one refusal, so a hang-up at once covers two claims, and none before the policy lookup: see the `known_issue_` tests in `redials.rs`.

**Test.** `payout_is_suspended_while_the_agent_asks_about_its_cancellation` in `kiln-claims`.
