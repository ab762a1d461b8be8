# An objection to a payout in flight is lost at a hang-up (open)

**Found by** an independent test of the call's fixes, by a model. While the claims system has the payout, the caller says "no my account is
closed" and hangs up within about a second. The audio is logged, but there is no transcript and no note.

**Cause.** Only the logging of evidence ends a sound that a hang-up cuts off, and a sent action needs no evidence.

**Not attempted.** The call should finalize that sound, and wait for its transcript, while it has a controlling consent. There is no test yet.
