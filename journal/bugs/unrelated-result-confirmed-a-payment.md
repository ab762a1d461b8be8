# An unrelated result let a language model say "paid"

**Found by** an independent test of the language-model agent, by a model. After a rejected payout, `"premium_status":"paid"` or a booked repair let "has been paid" play, and withheld the denial.

**Cause.** Every tool with consent or with "pay" in its name counted as a payment, as did any "paid" in any result.

**Fix.** A payment tool is one whose name or announcement says so, and is no lookup. Fields about the caller's own charges are skipped, and after a rejection no other tool's result confirms a payment.

**Failed attempt.** At first `update_payment_method` counted as the payment and "Sending 2400 pounds" did not, so the model could deny a payout.

**Cost.** If a payment tool has no such word, the model can neither state nor deny its outcome. The platform still states it.

**Test.** `unrelated_result_confirms_no_payment` in `kiln-language-model`.
