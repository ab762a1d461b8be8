# "Yes, that's all" opened no second claim

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** The agent asked for a clear answer and hung up.

**Cause.** "All" counted as a link between the losses, and a goodbye overrode the repeated question.

**Fix.** "That's all" is no link, and an unclear "yes" keeps the call.

**Test.** `goodbye_beside_a_yes_does_not_drop_the_separate_loss` in `kiln-claims`.
