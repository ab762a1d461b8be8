# The mesh between gateways and controllers, and moves that feed on themselves

## Problem

At [full size](full-size.md), 88 gateways each sent to all 24 controllers. A controller was 88% busy with 1,650 calls. After a zone's loss,
138,870 takeovers followed for about 13,000 calls that needed one.

On loopback, with 1,200 SIP calls and nine controllers, a frame cost a controller 10.8 µs with 3 gateways and 17.9 µs with 36 (one run each).

## Fewer messages

| Option | Result |
|---|---|
| Each client prefers two controllers of each zone, while they are within 0.1 of the least loaded | Chosen. With 40, 24 and 24 gateways in the zones, a controller has 6 to 21 clients (mean 14), 88% of calls stay in their zone, and controllers have 1,437 to 1,679 calls (`tests/client/mesh.rs`) |
| The same with three | 12 to 32 clients (mean 21), 90% and 1,511 to 1,785 |
| Intervals that the controller lengthens with its clients | Chosen too, because Twilio's redirects, copies and failovers choose their own links. 88 clients send under 4,300 messages a second, with 14 or 48 of them active, against up to 22,000 |
| A lost gateway's calls go only to gateways that already use their controller | Not built. A controller that had 900 calls of lost gateways would give its own gateways twice the mean load (counted). The intervals bound the cost of an even spread |
| Controllers outside the gateway's zone | Not built. No call would be an orphan, but a zone's loss would hit 78% of the calls instead of 45% |

With 36 gateways on loopback, a frame then cost 16.1 µs instead of 17.9, because those controllers had only 12 clients each before. At full size the loop
was 55% busy with 1,450 calls instead of 88% with 1,650, but on quieter hosts, so the change's own gain is not isolated.

## Why moves fed on themselves

| Rule | Effect at full size | Now |
|---|---|---|
| Calls left a late controller, or one with late audio, regardless of room | Each move made its target late | They move only into spare budget, and only while most controllers have some |
| A stalled call or takeover left as a trial, and each quick one let four follow | The second takeover fenced the first | Deleted |
| A failover went to the nodes that were healthy or stable at that instant | On noisy hosts, a few nodes took everything | It goes to every node that is heard |
| Its weight was the headroom alone | Near the limit, or beside a default limit of 10,000, one node took everything | Weights even out the call counts |
| A gateway whose controllers were all late reported itself as slow | Its calls moved to other gateways | An overloaded controller's lateness does not count |
| Calls were rebalanced at a difference of 0.2 | Noise in the limits moved 8,165 calls, and a returning zone would get a third of all | Only a lasting excess moves, or 2% a second of a nearly full controller |
| A second report of an orphan went to another controller | Two adoptions competed | A controller gets two reports |

These were found by reading the code beside that run's counters, and their gains were not measured apart.

Three rules also delayed detection on noisy hosts. Any own pause of 80 ms, or the silence of a zone with most of the gateways, raised the timeout to 3 s,
and two stalled gateways of 88 doubled it.

**A wrong guess.** A probe was to defer an orphan's reports for 400 ms. But the first replica's report causes a probe that fails until the second
replica's timeout, so new legs took 1.15 s. A replica now reports 30 ms after its timeout.

## What the next runs showed

At full size, 14,076 takeovers followed the loss of the zone, one for each call that needed one, and 38 calls were dropped.

| Finding | Cause | Change |
|---|---|---|
| The fullest gateway had 1.44 times the mean | Limits were 360 to 1,900 before the fault and mostly 800 to 1,300 after it. A cap of 1.5 times the median weight let that noise through | Call counts are evened out: see below |
| After the zone's return, survivors stayed 65-100% busy beside idle controllers | A move needed an excess, and half of the others to have room | The gradual rule, which needs neither |
| 900 calls on controllers with about 60% of the CPU that they needed caused 2,620 takeovers | A pass took longer than the timeout, so saturation looked like silence or like a lost quorum | Heartbeats inside a long pass, and no such move from a saturated controller: 319 takeovers, one for each orphan. Drops fell only from 527 to 357, because the CPU is still missing (one run each) |
| A SIP call's invitation waited for a record that only a redirect needs, and for a resume from a silent gateway | | Both waits are gone. Not measured apart |

**A wrong fix.** A limit was then trusted up to the median, or twice the node's calls. But reports arrive during a failover, so a gateway that had grown got
more weight, and the next full-size run had 1.7 times the mean. Its hosts' networks also saturated at about 1,000 calls, which no limit showed.
Now the weight is the distance to a common level, and a limit only stops a node. Replaying both runs' calls and limits, in three rounds of reports:

| Rule | Fullest gateway over the mean, first run | Second run, which had about ten weak hosts |
|---|---|---|
| The median limit, or twice the calls | 1.45 | 2.01 |
| A level of twice the mean | 1.11 | 1.31 |
| A level of 1.75 times the mean (chosen) | 1.06 | 1.23 |
| A level of 1.5 times the mean | 1.03 | 1.13, with one gateway at 1.6 times its limit |

On loopback, all calls are placed before the first report, and the emptiest gateways then got too many. So a controller counts its own invitations meanwhile.

`silent-zone-loss` with 600 calls on six shared cores, while other programs kept the machine 90-100% busy. No run dropped a call or had a violation.
Seed 9302 had a late generator.

| | Goal | SIP, seeds 9301, 9302, 9303 | Twilio, the same | SIP, two zones in turn | SIP, a partition | SIP with copies, 400 calls |
|---|---|---|---|---|---|---|
| New leg at p99, ms | 1,000, and 1,850 on Twilio | 865, 915, 737 | 1,662, 1,824, 1,568 | 730 | 798 | 682 |
| Dead air at p50, s | 1, and 1.85 | **1.28, 1.42, 1.29** | 1.67, 1.73, 1.62 | **1.62** | **1.2** | **1.16** |
| Dead air at p99, s | 3, and 3.85 | **4.1, 4.2, 4.1** | **4.1, 4.1, 4.1** | **4.1** | **4.3** | 2.9 |
| p90 in the fault, ms | 1,000 | **1,295, 1,235, 1,010** | **1,926, 1,836, 1,168** | **1,314** | **1,016** | **1,177** |

### What stands in the way

[A later entry](zone-loss-drops.md) revisits the first three.

- **Dead air at p50.** The new leg has audio after 0.7 s, and the interrupted reply is then synthesized again by a pool that has lost a third of its slots.
  A filler starts after 400 ms. An earlier one would meet the figure, but delay the reply itself.
- **Dead air at p99 is the protected pause.** If the gap takes a turn's last words, the transcript may end in "the" or inside a number, after which the agent must wait 4.1 s.
  Only a copy of the audio avoids that.
- **Controllers with too little CPU shed calls.** With 900 calls and 19% of a core for what had needed about 30%, five runs ended 0 to 784 calls early, with 318 to 338 takeovers.
- **A controller whose zone can send but not receive** is noticed after about 0.9 s (counted), because a replica first waits for two unanswered heartbeats.

## The lease

It stays at 500 ms from an acknowledged frame. Slow acknowledgements hold the audio, and no longer move the call.

| Option | Why not |
|---|---|
| A longer lease | An orphan's new owner waits for it, so every new leg after a zone's loss would be later by as much |
| Renewal by the controller alone | One that is cut off with its gateway would keep it playing over its successor. The media model's "without a lease" fails |
| Renewal by a round of the replicas without a sync | The slow acknowledgements came from the controllers' CPU, which that round needs too. With a slow disk, no new clause could play anyway |
