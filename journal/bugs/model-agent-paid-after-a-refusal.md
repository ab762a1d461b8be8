# The language-model agent paid after a refusal

**Found by** an independent test of the language-model agent, by a model.

**Symptom.** A payout waited for the archive. After the agent had spoken again, "do not pay it" did not stop it.

**Cause.** From then on the platform leaves the caller's words to the agent, and this agent could neither pause nor cancel.

**Fix.** While an approved action has no outcome, any turn but a courtesy pauses it, and a fixed question follows the model's reply. The grammar of consent judges the answer. A cancellation tool was rejected, because it trusts the model to call it.

**Failed attempt.** The question at first said "your last request". In a second test, "yes" meant the request to cancel, and paid. It now repeats the terms.

**Cost.** A harmless question in an outage costs one more turn, and a hang-up before the answer parks the action.

**Test.** `words_after_an_approval_pause_its_action_until_a_clear_answer` in `kiln-language-model`.
