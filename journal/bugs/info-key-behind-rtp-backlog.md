# A gateway's pause logged an INFO key after the hold

**Found by** an independent test of the SIP gateway, by a model. The caller pressed a key inside the hold while her gateway was paused for 450 ms, and was paid.

**Cause.** The event loop read the queued RTP before the signalling thread delivered the key. Those frames ended the hold.

**Fix.** Silence that is read over 100 ms late has the flag `PLAYOUT_LATE`, so a hold lasts for 1.2 s after it.

**Cost.** Such a pause can delay a payout by 1.2 s. The key's position in the log is still late by up to the pause.

**Test.** `silence_in_a_backlog_extends_a_hold_because_an_info_key_may_follow`.
