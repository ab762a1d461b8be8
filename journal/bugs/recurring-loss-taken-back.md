# "The same thing happened to my bathroom" opened no claim

**Found by** an independent test of the fixes to the claims agent, by a model.

**Symptom.** The agent said that it was not opening one.

**Cause.** The fix in `detail-opened-a-second-claim.md` took "the same thing" anywhere for a retraction.

**Fix.** A turn that names an item is no retraction.

**Cost.** None.

**Test.** `recurring_loss_is_not_taken_back` in `kiln-claims`.
