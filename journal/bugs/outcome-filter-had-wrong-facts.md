# A model could call a pending payout paid, and a paid one unpaid or cancelled

**Found by** an independent test of the connectors, by a model.

**Cause.** Any `payment` field counted as proof, a denial ignored such fields, "cancelled" counted as a completion, and a repeated tool call erased the first one's outcome.

**Fix.** Evidence is absent, possible or confirmed, by the field's value. A statement needs the last, a denial the first, and an applied call is never forgotten.

**Cost.** After one payment, the model cannot deny another of the same tool.

**Tests.** `reported_payment_supports_only_statements_of_its_status` and `withdrawal_of_a_repeated_call_does_not_allow_a_denial_of_the_first` in `kiln-language-model`.
