# Words during a delayed payout were misjudged

**Found by** an independent test of the claims agent's fixes on a real cluster, by a model.

**Symptom.** "I'll check my bank later" cancelled an approved payout, and "hold off on that" did not.

**Cause.** Any mention of the account cancelled, a regression. The refusals of an open offer did not apply after `DELAYED`.

**Fix.** A cancellation needs a word of trouble beside the account, says why, and is followed by the question and a new offer. Requests to hold a payout apply while it may be unsent. Their first rule also matched "no need to send a letter", so each now needs the payout or a consultation as its object.

**Cost.** An objection to the account without such a word only gets a note.

**Test.** `tests/claims/objections.rs` in `agents/kiln-claims`.

**Second attempt.** Listing the objects of "send" that mean the money paid after "don't send me the money yet", as an independent test of that fix, by a
model, showed. The rule now lists the harmless objects, so unknown wording does not pay. The same test found "I am stopping the payout" said of a payout in
flight; the agent now says that it will try (`payout_is_not_called_stopped_before_its_cancellation_is_stored`).
