# A gateway's earlier failure parks a deferred payout

**Found by** the independent check: 1 of 52 deferred payouts in `--pool executor --seed 291`.

**Cause.** A dead gateway's source ends as incomplete after 65 s. If that falls after the question whether to send the payout later, the evidence counts it as possibly
missing audio, although the call left that gateway before the offer. The check applies only once the line has closed, so the caller hears that the payout will be sent.
It is parked instead, and she is notified.

**Open.** The evidence would have to know which sources carried the call during the request. Nothing is paid wrongly, so the consent rules were left as they are.
The independent check still reports the case.

**Test.** `known_issue_deferral_survives_the_end_of_a_gateway_that_failed_before_the_request`.
