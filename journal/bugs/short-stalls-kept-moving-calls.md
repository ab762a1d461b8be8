# Short stalls of gateways kept moving calls

**Found by** the independent check: `--faults stalls` paid no SIP call. Calls changed gateway about every 10 s. Each move is a gap, which voids an approval.

**Causes.** A gateway reported itself slow for 500 ms after any pause of 80 ms. And stalls of 500 to 700 ms were taken for failures, although every gateway had them.

**Fix.** Only a stall that follows another within 500 ms is reported. The timeout is 1 s while two clients have returned from a short silence in the last 30 s.

| Build, on busy shared CPUs | Seeds 1 to 3 that passed | re-INVITEs with seed 1 |
|---|---|---|
| Before | 0 of 1 | 71 |
| The report alone | 1 of 3 | 44 |
| With [continued prompts](prompt-restarted-by-each-takeover.md) | 1 of 3 | 31 in an earlier run |
| With the longer timeout | 3 of 3 | 29 |

**Cost.** While gateways stall, a silent failure is detected 500 ms later.

**Open.** The margin is small: those three runs paid 3, 1 and 1 SIP calls, and a later one with seed 4 paid none and failed. Few callers reach
a hold within 75 s. A stall that is longer than the timeout still moves calls, and a move during the terms repeats the offer.

**Test.** `only_repeated_stalls_are_starvation`, `timeout_is_doubled_while_several_peers_have_recently_stalled`.
