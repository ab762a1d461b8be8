# Answers that were no approval released the payout

**Found by** an independent test of payouts, by a model.

**Symptom.** "okay um I see", "okay well thank you for your time goodbye", "yeah right mate" and "I'll sort it
out" paid, in 12 of 12 calls.

**Cause.** Every affirmative word was an approval unless a listed phrase followed it directly, so one filler
or another word order defeated each exclusion. Verbs of payment also took the caller as their subject.

**Fix.** The matcher skips fillers inside every pattern, exclusions included, so they can neither hide an
exclusion nor break up an approval. Approvals have three strengths. An explicit one ("go ahead") takes any
courtesy. A general one ("yes", "of course") takes only phrases that support an approval, and so not "I see"
or "I'll hold". A weak one ("okay", "sure") must be the whole answer. With the caller as subject, only verbs
of acceptance approve. Deleting fillers before the match was rejected, because "oh", "well" and "like" are
also words of phrases.

**Cost.** "okay thanks", "oh okay" and "yes I understand" are now asked again. An unfinished answer ("yes um")
still is. A replacement grammar's `filler` phrases may now occur inside its other phrases.

**Measured.** The first 491 answers were model-written before any run. The new grammar approved none of the 270
non-approvals and 220 of the 221 approvals; the old one approved 109 and 212. A second set aimed at the
new rules then found "I do understand" ("I do" + "understand") and receipts such as "right yeah", which are fixed.
Both sets are now tuned on, so they say nothing more about unseen wording.

**Test.** `everyday_non_approvals_do_not_approve`, `everyday_approvals_approve` and the seeded property tests
beside them in `kiln-consent`.
