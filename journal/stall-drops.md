# Moves, fillers and apologies while the log or a pool is short

**Problem.** At [full size](full-size.md), 4,918 calls changed controller without a fault, and callers hung up in dead air. Shortages dropped calls that they should have shed.
All runs here shared four cores with compilers.

## Moves in a log group's stall

A muted call moves only if half of the other controllers report its group as timely. But a controller uses about two groups, and one without an append in flight reported
every other group as timely and as having a quorum. So a stall that was common to all looked like one controller's fault, to two rules.

`log-stalls` with 200 SIP calls, 9 controllers and 6 groups, seeds 9111 to 9113, without the filler. The three variants ran at the same time. Seven runs had a late generator, and none dropped a call.

| Option | Calls that moved | Stutter, % | Mean dead air, ms | Its p99, s |
|---|---|---|---|---|
| The rule for muted calls | 88, 79, 105 | 19.7, 16.9, 21.2 | 964, 870, 930 | 3.8, 2.9, 3.4 |
| Without it | 54, 82, 167 | 19.9, 15.5, 21.4 | 974, 880, 939 | 3.8, 2.6, 3.3 |
| The rule, and an empty batch with each heartbeat to an idle group (chosen) | 14, 12, 3 | 21.1, 16.2, 21.4 | 977, 865, 907 | 4.2, 2.8, 3.2 |

The moves neither helped nor harmed the callers at this load. Without the rule, the missing quorum moved the same calls a second later. The rule stays for
[one late link](zone-loss-drops.md), and the probe removes nine tenths of the takeovers. Letting only a group's users vote was not built: two users that are cut off together would keep their calls.

One run had 18 `words_lost`, because the benchmark had deleted a pack that a takeover needed.

**At full size the waves remain.** The catastrophe had the probe, and 4,055 calls moved for late acknowledgements before its first fault. Each wave left one or two controllers, which is
the rule's intended case. Whether those moves help is not measured. `controller_moves{cause}` now counts them.

## A filler without the log

The controller's fillers need the lease, and the apology is due only after 10 s. The gateway now says "Just a moment" once both sides have been silent for 4.4 s with an expired lease.
It cannot start sooner, because it cannot tell whether she paused inside a number. In the simulator, callers with a timeout of 6 s stay through stalls of 8 s. The catastrophe played 141 such fillers.
Their gain was not measured apart. Native clients have none.

A word cannot continue after other audio, so the gateway reports each prompt, and the controller raises the epoch. The first version did only that, and [paid on an answer to the filler](bugs/answer-to-gateway-filler-paid.md).

## Shed callers

| Cause of a drop | Change |
|---|---|
| A noise restarted the apology's wait of 4.1 s | The controller says whether her turn has ended, and the apology then starts at once. Playing it through 300 ms of sound was reverted, because it then talked over her |
| She was in a turn, whose end the gateway cannot recognize | A call that is short of `reasoning` or `tts` is shed at the end of its turn, or spared after 15 s |
| She spoke for another 46 s | None. The gateway retains only 70 s, and a short disk or CPU cannot take her audio |

An apology can now start in a pause between her sentences, as a reply can. The benchmark counted such a call as dropped, because it knew only the pauses after a turn. That was 26 of the
catastrophe's 32 drops. It now accepts a notice inside a turn, so the gain below is that of the three changes together with this one.

| Dropped calls | Before | After |
|---|---|---|
| `pool-shortage`, 700 SIP calls, seeds 9121 to 9123, about 490 shed. The third pair is invalid | 2, 1, 3 | 1, 0, 1 |
| `cpu-shortage`, 1,000 SIP calls, seed 81103, one run each | 33, with 693 shed | 5, with 396 shed. All five spoke for 46 s |
| The same with native calls, seed 7301 | [29](zone-loss-drops.md), on another day | 0, with 736 shed |
| `disk-shortage` and a zone's controllers killed, 600 SIP calls, seed 9301 | 1 | 1, who spoke for 46 s |

The `cpu-shortage` runs are not comparable: the load on the cores differed, and the later build had admitted 884 calls against 1,366. Nothing changed for native calls, so their 0 is no gain.

## The leg outage of 31.5 s

It was the figure. With one zone frozen and another's gateways paused for 12% of the time, both figures had a p99 of 33.9 s and no call was dropped. Calls left a slow gateway after the zone's return, and were timed from the fault's start.
A slow gateway sends no silence, so they counted as silent legs too. Timed from the old gateway's last packet, `silent_leg_outage_ms` has a p99 of 1.0 s and a maximum of 2.0 s on the same seed.

The figures after the changes include the apology that played through brief sounds, which was reverted later.
Audio must stop 200 ms after her speech begins, and a noise lasts as long, so no threshold spares the noise and keeps that promise.
