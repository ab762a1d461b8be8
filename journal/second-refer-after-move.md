# A new gateway repeated a ringing transfer

**Found by** an independent test of the SIP gateway, by a model. The gateway was killed while the target rang, and its
successor sent a second `REFER`.

**Cause.** The logged dialog state did not include the transfer.

**Fix.** The state records an accepted `REFER` until it fails, and a new owner waits for its `NOTIFY`. The field
defaults to false in older states.

**Cost.** If the last `NOTIFY` went to the dead gateway, the caller waits for the ringing timeout of 3 minutes. A
gateway that dies before the acceptance is logged still causes a second `REFER`.

**Test.** `adopter_waits_for_the_outcome_of_an_accepted_transfer`.
