# A call is silent while its carrier delays every re-INVITE

**Found by** the simulator (seed 7702154 of 0.2.0). The caller gave up.

**Cause.** The former owner stops playing when its successor is logged. When the call returns to it after 3 s, it stays silent until the carrier answers its own re-INVITE.

**Rejected.** Playing while the carrier's packets still arrive. The carrier can accept the successor's re-INVITE at any moment, and then discards
the former owner's audio, which would count as heard. On a trunk that suppresses silence nothing would show that, even during an offer.

**Open.** The caller's audio is logged throughout.

**Test.** `known_issue_agent_is_heard_while_the_carrier_delays_every_reinvite`.
