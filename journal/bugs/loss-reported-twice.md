# One loss was filed as two reports

**Found by** the independent check: 2 of 130 calls of `--pool reports --seed 385380`.

**Cause.** A loss that was reported while the first lookup failed is confirmed as a claim once a lookup succeeds. If opening the claim then failed,
or the call ended during that confirmation, the agent filed a report again, under a new idempotency key.

**Fix.** The dialogue remembers the reported descriptions of each policy, and files none twice.

**Test.** `reported_loss_is_not_reported_again_if_its_claim_is_not_opened`.
