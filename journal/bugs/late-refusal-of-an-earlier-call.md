# An earlier call's late refusal was taken for the redial's

**Found by** an independent test of the core, by a model. The caller refused in an archive outage, redialled and approved, and heard that the offer had not been paid, in 16 of 20 pairs.

**Cause.** The first call's retry stored its refusal after the redial's request, so it seemed to follow that request.

**Fix.** The order of a refusal by an earlier call is unknown. The action is withdrawn instead of refused, so the agent asks again, and that request follows the refusal.

**Cost.** The caller hears the offer twice. Call ids order the calls, so a clock's error can still give the earlier answer, which pays nothing.

**Test.** `late_refusal_of_an_earlier_call_does_not_refuse_for_the_redial` in `kiln-call`.
