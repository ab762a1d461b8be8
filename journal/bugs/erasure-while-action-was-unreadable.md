# An erasure removed the objection to a payout that damage had hidden

**Found by** an independent test of the operator's tools, by a model. After the payout's manifest was restored, it was paid without a review.

**Cause.** An action that cannot be read forbade no erasure.

**Fix.** An erasure or retention records each unreadable call in a safeguard, and its actions then need `--verified-unapplied`. Refusing the erasure instead would let one damaged object stop all retention.

**Cost.** One document for each such call.

**Test.** `erasure_of_a_redial_does_not_release_an_action_that_damage_hid`.
