# Calls on one machine after agent audio and continuous RTP

## Problem
The agent's audio in the log, continuous RTP, a port pair for each call and noise tracking all add cost, and
admission by headroom had not run above 4,000 calls. All runs are of `peak`, shortened, on 32-core AMD EPYC virtual
machines with one disk. For SIP and Twilio the platform had 8 of the cores. No run had a violation.

## Admission
With 10-26% of the CPU stolen by the host, the limit settled at 45% of the rating: 17,817 of 40,000 `ingest` calls,
3,241 of 7,000 SIP calls and 2,529 of 5,500 Twilio calls. It stayed there when the steal fell to 2%, because a limit
rose by only 0.5% a second while its resource was half busy. A limit now stays above the calls that were just served
with headroom. That change was not measured by itself. With such steal `da03fc8` collapsed at 40,000 calls (p90
4,176 ms, 592 dropped), and so did one run of the new code (27,315 calls, 2,671 ms, 3 dropped).

## Sizing
One run a row, without steal.

| Load | Gateways | Their cores | Stutter |
|---|---|---|---|
| 6,000 SIP | 12 | 3.70 | 1.2% |
| | 6 | 3.18 | 0% |
| 5,500 Twilio | 15 | 3.12 | 0% |
| | 9 | 2.74 | 0% |

A gateway's limit was about 1,150 calls for both protocols, and a controller's about 2,800. So a local cluster has a
gateway for each 770 calls and one more, and a controller for each 2,000. With nine SIP gateways on nearly full cores
the limits were only 530-1,010. The controllers' figure was not measured by itself, and may be a loss: 12 controllers
limited 40,000 offered calls to 35,600 at a p90 of 652 ms and 2.1% stutter, while 21 admit enough to overload the log.

## Against `da03fc8`
Alternating runs without steal, with 30 s of warm-up and 45 s measured (30 s for SIP and Twilio).

| Load | Code | p90 ms | Stutter | Refused | Dropped | Cores: gateway, controller, log, worker |
|---|---|---|---|---|---|---|
| 40,000 `ingest` | Old, three runs | 647-651 | 0% | 0% | 0 | 0, 5.2, 3.1, 5.3 |
| | New, invalid | 5,894 | 58% | 41% | 563 | 0, 8.3, 5.4, 5.2 |
| | New | 2,666 | 4.4% | 34% | 3 | 0, 8.6, 4.4, 6.2 |
| | New | Infinite | 15% | 59% | 28,691 | 0, 7.5, 4.1, 5.1 |
| | New with later eviction, invalid | Infinite | 30% | 78% | 35,328 | 0, 5.6, 3.7, 2.3 |
| 30,000 `ingest` | Old | 649 | 0% | 0% | 0 | 0, 3.4, 2.3, 3.7 |
| | New | 662 | 9.6% | 0.22% | 0 | 0, 6.1, 4.0, 5.0 |
| 6,000 SIP | Old | 650 | 0% | 0% | 0 | 1.7, 0.6, 0.5, 0.8 |
| | New | 651 | 0% | 0.18% | 0 | 3.8, 1.0, 0.7, 0.9 |
| 6,000 Twilio | Old | 650 | 0% | 0% | 0 | 3.1, 0.6, 0.5, 0.8 |
| | New | 650 | 0.01% | 0.11% | 0 | 3.2, 1.1, 0.8, 0.9 |

## The collapse near 38,000 calls
Acknowledgements took 9-15 s at p99 and the replicas grew to 15-28 GB, with CPU still idle. The likely cause is that
six replicas and the archive saturate the disk, whose bandwidth admission does not estimate. It was not measured.

The guess that evicting deferred frames and reading them back caused the collapse was wrong: with eviction five times
later after a slow sync, the run was the worst of the four. From reading, a replica over 40% busy loads a backlog
only as fast as frames arrive, so the backlog cannot shrink. The next steps are a limit from the disk's busy time, and a
profile of the controller, whose CPU time rose by three quarters.

# Second round: profiles
The packet ring and the raw socket [have returned](packet-ring.md). The larger gateways and the shorter encodings below are not shipped. They only saved CPU or
bytes, and the agent frames' encoding could not read release 0.2.0's recordings.

Costs are CPU µs for each call's 20 ms; 10,000 calls on 8 cores at 85% allow 13.6. Runs had 26 s of ramp and 12-24 s
measured, data in memory, and 12 cores of a VM whose other 20 were compiling. That moved every role's cost by up to
60% between runs, so a change is compared with the unchanged roles of the same run, or by its share of a profile. The VM
has no hardware counters. An incremental build does not inline, and misled me for one profile.

## The SIP gateway's packets
The kernel had 76% of the samples, spread over the first touch of each call's file, socket and `epoll` entry. In a C
microbenchmark with 2,000 sockets on loopback, six variants at a time, three rounds:

| Variant | Receive | Send |
|---|---|---|
| Before: `epoll`, `recvmmsg`, `sendto` | 2.9-3.6 | 7.9-8.8 |
| The carrier on one socket outside `epoll`, "don't fragment", `recvfrom` | 1.9-2.9 | 5.7-7.8 |
| And connected sockets: rejected | 1.9-2.9 | 5.5-7.0 |
| Or multishot io_uring: rejected | 2.1-3.2 | 5.7-7.9 |
| Or a socket filter that copies to an eBPF ring: kept | 0.03-0.05 | 5.8-7.6 |
| And one raw socket: kept | 0.03-0.05 | 4.9-5.7 |
| And `sendmmsg`: rejected, as it would also separate the fence from the write | 0.03-0.04 | 4.4-5.5 |

On loopback the filter runs on the carrier's core. The carrier's send fell from 7.4 to 6.0 µs with it, so it moves no
cost there. The gateway's send still includes the carrier's softirq.

AF_PACKET and AF_XDP were not built. Both bypass the firewall, neither can send on loopback, and an XDP queue serves one
gateway. The filter keeps each call's socket as its overflow queue, so a pause or another call's flood loses nothing. A
single overflow flag could reorder packets after two pauses, so each port has two counters.

3,500 calls on six gateways, in turn, three times. "Others" is the controllers, logs and workers of the same run.

| Variant | Gateway µs | Divided by others | By itself |
|---|---|---|---|
| Each call's socket | 16.4, 13.9, 13.4 | 1.13, 1.06, 1.09 | |
| Ring (the first run was invalid) | 11.8, 11.1, 10.1 | 0.78, 0.81, 0.87 | -25% |
| Ring and raw socket: the default | 8.6, 9.5, 8.6 | 0.73, 0.70, 0.75 | -11% |
| And `suppress_silence` | 5.2, 6.0, 5.7 | 0.47, 0.45, 0.45 | -37% |

The generator's larger sockets, fewer threads and the ring took its cost from 1.03 (one run) to 0.84 times the others.

## Other changes
Each is one profile before and one after, as a share of its role's samples.

| Change | Role | Before | After |
|---|---|---|---|
| Prefetch the merger's fields and anchors | Controller of carrier calls | 6.4% | Under 0.8% |
| Prefetch the tail's agent frames, and test a range's ends before searching | Controller | 2.2% in the search | Under 0.5% |
| AVX2 for frame powers, and none for a constant frame | Controller | 7.2% | 5.3% |
| No assessment of the turn at each frame while a sound may be noise | Controller | 3.9% | 3.3% |
| A grammar node's children in one array | Workers | 15.7% | 6.4% |
| Prefetch the calls whose timers are due | SIP gateway | 6.6% | About 4% |

**They did not remove the regression.** At 7,500 `ingest` calls on three controllers, twice in turn (the last row lacks
the fourth change, and has other work on turns and a heap reserve):

| Code | Controller | Workers | Log | Generator |
|---|---|---|---|---|
| `da03fc8` | 2.53, 2.28 | 3.56, 3.34 | 1.75, 1.50 | 2.15, 1.83 |
| `54a6eee` | 3.56, 3.55 | 4.17, 4.05 | 2.37, 2.31 | 2.18, 2.13 |
| After | 3.91, 3.54 | 4.51, 3.98 | 2.31, 2.13 | 2.27, 2.09 |

My guess is that a removed stall mostly moves to the next cache miss. The controller's kernel time equals that of
`da03fc8`, and its user time is twice as much. The workers' time in libc doubled, which may be the removed block cache.

## What each feature costs
| Feature | µs | Method |
|---|---|---|
| Continuous RTP | 2.6 of a gateway's 7.1 | The ratio above |
| Noise and echo tracking | 0.2, in the controller | Profile. A line with noise has no constant frames, and costs more |
| The agent's recording | About 0.2 in the controller, and up to 0.6 in the log | Estimated from the profile and the log's rise |
| Passes through the call's state, old rules included | 0.6 | Profile. There are 0.1 a frame, and 38% of those poll for the marks of a request for consent |

## Roofline
| µs | 6,500 SIP calls on 8 cores, best run | Estimated limit on loopback | What remains |
|---|---|---|---|
| Gateway's kernel time | 5.0 | 4.0 | The IP stack and the carrier's softirq |
| Rest of the gateway | 2.1 | 1.5 | Cache misses |
| Controller | 3.3 | 2.5 | Waking workers 8-13%, prefetch stalls 10% |
| Log | 2.0 | 1.7 | |
| Simulated workers | 3.7 | 3.0 | Cold wake-ups |
| Total | 16.1 | 12.7 | |
| Calls on 8 cores at 85% | 8,400 | 10,700 | |

Twilio's gateway is 76% kernel time with no function over 6%, and costs 1.03 times the others. I found nothing to remove.
40 ms messages would halve its sends, but take 20 ms from the bound on stale audio.

## Layout
At 7,500 calls and 85% busy cores, a scheduler trace showed which loops fall behind. The busy zone had loaded them unevenly.

| A loop's share of a core | 15-20% | 30% | 50% | 60% |
|---|---|---|---|---|
| p99 from a wake-up to the next sleep | 9 ms | 21-24 ms | 79-99 ms | 125-155 ms |

- **Controllers: one for 2,000 calls, as before.** I tried 2,500, which gave that trace, and reverted it.
- **Gateways: one for 1,750 calls and two more,** so 9 instead of 15 at 10,000 calls. Three instead of six saved nothing.
- **`gateway.max_calls` is 4,000,** not 10,000, since a tenth of it is the imbalance that gateways accept. A margin of 140
  calls refused nothing either, but a carrier that retries at random would meet more refusals than the generator.
- **Rejected:** nice -10 for gateways and controllers moved the stalls to the logs. Separate cores for each role saved
  about 7% in one run, but strand idle time.

Of five runs of that layout at 7,500 SIP calls on 8 cores, one passed, with `max_calls` at 1,500. One carried 6,971
calls. Three were invalid, and the one whose generator was 1 s late reported a talk-over and two lost words, undiagnosed.
