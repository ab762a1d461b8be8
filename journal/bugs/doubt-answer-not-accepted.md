# A confirmation before the offer was not accepted

**Found by** an independent test of the claims agent's fixes on a real cluster, by a model.

**Symptom.** "That's me" to the new "Is that right?" hung up, and "yes it's in my name" was asked again without a hint.

**Cause.** The fix that added the question refused any goodbye phrase and any unknown word.

**Fix.** A yes without a reservation confirms the account or the policyholder. That alone accepted "yes it's the landlord", so a yes that names another person or a condition is asked again. A repetition asks for a clear yes or no.

**Cost.** None.

**Test.** `conversations/compound.toml` in `agents/kiln-claims`.
