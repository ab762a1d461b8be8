# The spoken amount was hard to understand

**Found by** the browser test with real speech, whose recognizer heard 4300 as "fourth of the three hundred" once another sentence preceded the offer.

**Cause.** The voice slurs "thousand" into the hundreds.

**Fix.** A pause separates them.

**Test.** `test_spoken_claim_is_paid_and_its_recording_has_the_offer` in `tests/speech`.
