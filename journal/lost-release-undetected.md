# `verify` missed a lost release

**Found by** a review of the documents, by a model. If a sequence's last object is deleted, new calls forget that the claim was paid, and `archive verify` reported nothing.

**Cause.** No object refers to the last entry. **Fix.** `verify` looks up each release that a call has logged.

**Cost.** It reads the manifests twice, and each paid claim's sequence. A lost refusal is still not noticed. **Test.** `loss_of_a_calls_last_sequence_entry_is_detected`.
