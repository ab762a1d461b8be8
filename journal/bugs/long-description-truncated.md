# A long description lost its end

**Found by** an independent test of the claims agent, by a model.

**Symptom.** Words after the first 2,000 characters reached no note.

**Cause.** The description was truncated, and the whole turn counted as stored.

**Fix.** A turn that fills the description is also a detail.

**Cost.** The note repeats the description.

**Test.** `end_of_a_long_description_reaches_a_note` in `kiln-claims`.
