# The client's fence and failover

## Problem

The client must leave a failed controller within 500 ms at p99, and must never play audio more than
100 ms after its cancellation. It cannot tell a dead controller from a slow log, a slow network or
its own stall, and a takeover is expensive exactly when the cause is one of the latter.

The runs below were on a 32-core machine shared with builds (load average 15 to 50) unless noted.
They are single runs, and several changes landed together, so no gain is isolated.

## The fence

The stamp is checked in `poll_event`, when the frame is handed over, and not when the batch is
parsed. A gateway writes to hundreds of sockets in one iteration, so a check at parse time would be
milliseconds old at the last write. A `Fence` is applied at parse time, so it also removes frames
that are already queued. I built only this design.

The fence turns overload into stutter and never into stale audio. With one saturated gateway at
2,000 Twilio calls there were 244,000 rewinds, 54% of turns stuttered and no audio was stale. The
same workload over SIP, not saturated, had 21 rewinds.

## When to leave a controller

| Version | Result |
|---|---|
| 250 ms if the controller is silent, 1.2 s if it sends heartbeats, 400 ms of late audio | At 10,000 calls under CPU starvation: 109,544 detaches and 47,762 resumes, with every controller alive |
| At most 20% of calls a second leave live controllers; 3 s for a resume | At 10,000 SIP calls with acknowledgements at 5 s p50: still 67,848 failovers, and no recovery |
| The first version on separate VMs, 1,500 calls | 10,090 resumes, about 3,000 of them explained by faults. The generator's VM probably stalled |
| 250 ms, 2,000 calls, 1,500 moving at once | Failover p99 517 to 578 ms over six runs; the takeover itself took 30 to 100 ms in smaller runs |

Wrong guess: I raised the silent timeout to 300 ms so that one TCP retransmission would move no call.
Detection was already most of the budget. The protection against false moves had to come from
evidence and not from waiting:

- Time in which the client did not run counts toward no timeout.
- No call moves while every controller is silent.
- Late audio needs three rewinds as well as 400 ms.

The silent timeout is now 160 ms, so one retransmission timeout on a single connection can move that
connection's calls.

The 20% limit was a second wrong guess. At 40,000 SIP calls on separate VMs one log group fell
behind, took 47,000 fences and collapsed: 5,296 calls dropped and 3.5 million frames were never
logged. Now one stalled call a second leaves a live controller, after 2.5 s, and others follow only
if it resumes quickly. A gateway also keeps a lost call's frames after it hangs up. With two log
replicas paused for 18 s at 200 calls there were 14 failovers, and 197 of the 199 dropped calls were
logged in full. The other two were adopted as orphans while their gateway was in backoff. I have not
repeated the large runs.

Late audio was first judged for each call alone. With a controller slowed by 150 ms at 2,000 calls,
dead air was 4.8 s at p99 and one run of six dropped 5 calls. It is now also judged for each
controller; that change has a test but no measurement.

## CPU starvation

At 30,000 calls clients still took scheduling delay for failure, with 116,000 resumes. To reproduce it,
1,700 ingest calls ran on four cores, and after 10 s every node was moved to one of them. One binary had
each rule behind a temporary switch, and the versions alternated. Resumes / dropped calls:

| Version | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Neither rule | 6,835 / 1,451 | 7,429 / 1,214 | 7,751 / 1,241 |
| Late audio moves a call only to a controller that has been on time for 2 s | 8,983 / 1,026 | 8,111 / 1,280 | |
| The silence timeout grows with recurring delay | 3,543 / 385 | 3,791 / 248 | |
| Both | 25 / 0 | 0 / 253 | 143 / 47 |

Either trigger alone sustains the moves. The core is still overloaded, so replies take seconds and some
callers hang up. Four runs of 4,000 calls on four cores (0 to 1,772 resumes) were too noisy to compare.

My first version also stopped all trials while every controller reported an overload. The independent check
then lost 24 calls on a controller that was cut off from the log. Stalled calls now leave after 2.5 to 5 s
if another controller has a quorum (c19165b). The table predates that change.

A real fault is detected as before, because a delay must recur three times to count. At 2,000 calls on
eight cores, failover p99 was 514 and 537 ms for `node-faults` (the second under `perf`), 438 ms for
`controller-faults` and 140 ms for `zone-loss`. So the 500 ms goal is still missed at times. Detection is
160 to 230 ms, and the rest is the burst of takeovers on two controllers. In its profile, the kernel's
zeroing of new pages was 19% and 48% of their time. A resident memory reserve would avoid that, and was not
built. A 120 ms timeout was tried and dropped, because a single 140 ms stall then moves every call.

## Gateway failover

| Finding | Change | Result |
|---|---|---|
| A gateway and its controller are usually in one zone. When both died, nobody resumed, and the 5 s orphan timeout plus competing adoptions took 10.4 s. 91 of 300 calls dropped | The log reports a call whose writer's connection closed after 700 ms | Longest outage 1.2 s, no drops |
| A drain fenced the old leg and then sent the re-INVITE: 390 frames lost in a rolling restart at 100 calls | The re-INVITE goes first; the new gateway retains audio and fences 150 ms later | 0 lost |
| The same over Twilio: 34 frames lost, with a delay applied only if the gateway knew of a drain | Every redirect waits 150 ms | 0 lost at a handover |
| A gateway that woke from a pause served an abandoned redirect and took a call back | An adoption is cancelled when its HTTP client leaves; a backlog's `Adopt` is ignored | 10 cases in one run with a check only before the adoption; none in one run of the same seed with the cancellation |

The last row only narrowed the race. A [handshake](leg-claims.md) closed it and replaced the 150 ms delays.

Dead air after a gateway kill has a p99 of 4.2 s although the leg is back in 0.3 s. In the slow
calls that I read, the gap took digits out of a policy number, and the agent may not speak until 4 s
into a pause inside a number.

## Calls stayed on a slow controller

`controller-faults` with seed 4406 dropped 4, 11 and 14 of 2,000 calls on `47ed8c7`, and 0, 0, 7 and 0 on
`f2cf3a4`. Those calls had stayed on the slowed controller for its whole 6 s. My guess was that one late
frame on each other controller disqualified it for 2 s. Four runs sharing eight cores made the fault
reliable, at 71 to 84 drops each, and a trace showed a second cause. The other controllers had been on time
for 4 s, but reported `is_overloaded`. From reading, a third: one 80 ms pause of the client disabled the
controller-wide rule for the rest of the fault.

Relaxing those rules would have brought back the moves under starvation. Instead each downlink echoes the
client's clock (3de5c6c), which gives a round trip without any audio. After 1 s of slow round trips all calls
leave, before their next reply is due. Old and new ran side by side on eight cores:

| `controller-faults`, seed 4406 | Dropped | Dead air p99, ms | Failover p99, ms |
|---|---|---|---|
| `aff900d` | 0, 5, 0 | 3,658, 5,493, 4,846 | 576, 584, 603 |
| `3de5c6c` | 0, 0, 0 | 3,105, 3,133, 3,180 | 472, 612, 715 |

The failover figure did not improve. It starts at a moved call's oldest unacknowledged frame, which has
already waited for the slow links.

For starvation, every node was moved to one core after 20 s, and the last three rows add busy loops to that
core. Five of those six runs were invalid, and none of the twelve had a violation. Single runs, old / new:

| Calls | Busy loops | Resumes | Dropped | p90 ms |
|---|---|---|---|---|
| 2,000 | 0 | 0 / 0 | 0 / 0 | 651 / 654 |
| 2,600 | 0 | 0 / 0 | 0 / 0 | 671 / 671 |
| 3,200 | 0 | 0 / 0 | 0 / 0 | 712 / 805 |
| 3,000 | 3 | 0 / 493 | 1,634 / 579 | 701 / 729 |
| 3,000 | 12 | 0 / 0 | 1,953 / 2,170 | Infinite |
| 3,000 | 27 | 0 / 0 | 0 / 0 | 730 / 779 |

## Smaller decisions

The alternatives were considered and not built, so they have no figures.

| Problem | Chosen | Evidence | Alternative |
|---|---|---|---|
| A 5 s backoff outlasted the outage of one log group | Controllers report each group's quorum | A virtual-time test: all frames logged within 400 ms | Frequent retries as probes, which load a failing cluster |
| A controller sent heartbeats but received nothing | It reports the age of its last uplink, and all calls leave after 600 ms | Independent seeds 251430 and 726354 then passed | Treating it as a slow link, whose rate limit takes up to 3 s |
| The old gateway played on after a handover over slow links | Playout needs her packets for 2 s after each attempt | Seed 611070 then passed | The same in every drain, where failed attempts would mute silence-suppressing calls |
| No `BYE` after the gateway and controller failed together | The log stays open for 2 s, so the call becomes an orphan | A controller test; seed 211792 then passed | Sending the `BYE` before the close is durable, which lets a superseded gateway act |

A seed does not fix the timing, so the last two passes may not have hit their windows.
