# A console's clock step dropped webhooks

**Found by** an independent test of the operator's tools, by a model. After a console had run for 5 s with its clock an hour ahead, 8 of 8 later calls got no event.

**Cause.** The watermark followed the console's clock, and never falls. **Fix.** It never passes the newest archived call.

**Cost.** None measured.

**Test.** The end of `calls_are_delivered_at_least_once_across_failures_and_a_lost_index`.
