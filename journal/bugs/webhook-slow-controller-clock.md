# A controller's slow clock dropped webhooks

**Found by** an independent test of the operator's tools, by a model. It followed from the code that calls with ids over 15 minutes old got no event.

**Cause.** Ids below the watermark were never queued.

**Fix.** The console also follows the change streams, and queues the calls that they announce below the watermark. The archive stores the positions, so a lost index loses nothing.

**Cost.** The console reads each change list twice. A call that a restarted replica announces again may be delivered again.

**Test.** The end of `calls_are_delivered_at_least_once_across_failures_and_a_lost_index`.
