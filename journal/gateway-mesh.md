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

## Why moves fed on themselves

| Rule | Effect at full size | Now |
|---|---|---|
| Calls left a late controller, or one with late audio, regardless of room | Each move made its target late | They move only into spare budget, and only while most controllers have some |
| A stalled call or takeover left as a trial, and each quick one let four follow | The second takeover fenced the first | Deleted |
| A failover went to the nodes that were healthy or stable at that instant | On noisy hosts, a few nodes took everything | It goes to every node that is heard |
| Its weight was the headroom alone | Near the limit, or beside a default limit of 10,000, one node took everything | Weights have a floor and a cap |
| A gateway whose controllers were all late reported itself as slow | Its calls moved to other gateways | An overloaded controller's lateness does not count |
| Calls were rebalanced at a difference of 0.2 | Noise in the limits moved 8,165 calls, and a returning zone would get a third of all | Only a lasting excess moves |
| A second report of an orphan went to another controller | Two adoptions competed | A controller gets two reports |

These were found by reading the code beside that run's counters, and their gains were not measured apart.

Three rules also delayed detection on noisy hosts. Any own pause of 80 ms, or the silence of a zone with most of the gateways, raised the timeout to 3 s,
and two stalled gateways of 88 doubled it.

**A wrong guess.** A probe was to defer an orphan's reports for 400 ms. But the first replica's report causes a probe that fails until the second
replica's timeout, so new legs took 1.15 s. A replica now reports 30 ms after its timeout.

## The lease

It stays at 500 ms from an acknowledged frame. Slow acknowledgements hold the audio, and no longer move the call.

| Option | Why not |
|---|---|
| A longer lease | An orphan's new owner waits for it, so every new leg after a zone's loss would be later by as much |
| Renewal by the controller alone | One that is cut off with its gateway would keep it playing over its successor. The media model's "without a lease" fails |
| Renewal by a round of the replicas without a sync | The slow acknowledgements came from the controllers' CPU, which that round needs too. With a slow disk, no new clause could play anyway |
