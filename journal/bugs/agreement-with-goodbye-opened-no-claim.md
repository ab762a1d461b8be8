# "Yes, thank you, bye" opened no claim

**Found by** an independent test of the claims agent, by a model.

**Symptom.** That answer to the read-back got a goodbye, and the described loss got no claim.

**Cause.** A farewell made the agreement unclear, unless a refusal was waiting.

**Fix.** A "yes" with only courtesies and a farewell accepts the number.

**Cost.** None.

**Test.** `agreement_beside_a_goodbye_opens_the_claim` in `kiln-claims`.
