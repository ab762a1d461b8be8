# A dispute cancelled the wrong one of two claims

**Found by** an independent test of calls against the promises, by a model.

**Symptom.** The kitchen's payout was waiting, and a second claim had no offer. "The offer is too low" cancelled the second, and the first was paid.

**Cause.** A handover cancelled only the current claim.

**Fix.** It cancels the claim that it names, or else every unsent payout. Those go first, and one that awaits its turn is paused.

**Failed attempt.** At first any shared item named a claim, and a second test paid the bike after "withdraw the claim, I've found it in the kitchen". Only a turn whose words are all explained now spares another payout.

**Tests.** `mention_of_another_claim_does_not_divert_an_objection` and `objection_beside_any_other_business_stops_a_delayed_payout` in `kiln-claims`.
