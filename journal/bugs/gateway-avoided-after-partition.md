# A gateway lost new calls for 2 s after a partition

**Found by** the independent check (`extended`, seed 938541): a healthy gateway's Twilio stream was redirected after its
first frame, 1.8 s after the gateway's partition had ended, and the caller heard the greeting start twice.

**Cause,** from the log and the code. The partition moved the gateway's calls away without its knowledge, so it reported that
it heard no carrier. Those reports arrived when the partition ended, and the controllers treated it as failed for 2 s more.

**Fix.** A controller ignores such a report if the gateway had not heard it for the gateway timeout. The gateway counts as
down then anyway, so this costs nothing.

**Test.** `gateway_keeps_a_new_stream_after_a_partition_in_which_its_calls_moved_away`. Without the fix, the stream waits 1.5 s for playout.
