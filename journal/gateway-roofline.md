# The gateway's cost per call

## Problem

The goals are 2,000 SIP calls for each gateway core, and 600 Twilio calls a core for the whole
platform. A carrier sends each call's frames separately, so the gateway is the one role that cannot
batch its input.

## Roofline

2,000 calls a core leaves 10 µs for each call's 20 ms. In that time a call receives one packet and
sends about 0.55, the agent's share of the time. With the rough costs that we started from (UDP: 1 µs
to receive, 4 to 6 µs to send; TCP: 5 to 8 and 8 to 11 µs), system calls alone take:

| Protocol | µs for each 20 ms | Calls a core |
|---|---|---|
| RTP | 3 to 4.5 | 4,500 to 6,000 |
| Twilio | 9.5 to 14 | 1,400 to 2,100 |

So media has no task, timer or lock for a frame: it runs on the node's event loop, and only
signalling uses Tokio. SRTP allocates once for each packet, inside its library.

## Each choice by itself

`kiln bench --workload peak --calls 3000 --transport T --duration-scale 0.1 --set layout.gateways=3`,
with a temporary switch for each row. The rows ran in turn, three times, with fresh seeds. The
32-core machine had a load average of 15 to 33 from other work, so differences under about 15% are
within the noise. The first "no minimum iteration" SIP run was invalid.

| Variant | Gateway cores | Median against the first row |
|---|---|---|
| SIP: shared ports, iterations of at least 2 ms | 1.47, 1.07, 1.31 | 2,290 calls a core |
| One port for each call | 1.59, 1.55, 1.67 | +21% |
| No minimum iteration | 1.36, 1.14, 1.63 | +4% |
| Iterations of at least 4 ms | 1.33, 1.14, 1.06 | -13% |
| Twilio: 2 ms, and a short read ends the input | 1.90, 1.74, 1.57 | 1,720 calls a core |
| No minimum iteration | 2.17, 1.96, 1.97 | +13% |
| Read until `EAGAIN` | 1.99, 1.82, 1.93 | +11% |

I kept 2 ms. 4 ms would add about 2 ms to a reply, and its gain is within the noise. I expected the
minimum iteration to matter for SIP too; at 1,000 calls a gateway it did not measurably.

Twilio is inside its estimated range, and SIP at about half of it. A profile of Twilio at 1,000
calls shows 55% in the kernel (send 27%, receive 15%, `epoll_wait` 7%) and no user function over
4%, so the estimate overstates the system calls. My guess is that the user time is cache misses
along each call's buffers. The second pass, below, confirmed it.

## What failed

The averages met the goals while calls stuttered. 65% of the callers enter through one zone, so at
10,000 Twilio calls on 12 gateways four of them had about 1,600 calls each: 95% of turns stuttered
while the gateways used only 6 of their 12 cores. A gateway now refuses new calls when its loop is
over 60% busy (70% at first), and the default sizing is one gateway for 700 calls.

That diagnosis was incomplete. These are single runs of `kiln bench --workload peak --calls 10000`
on a 32-core VM that ran nothing else, at `--duration-scale` 0.6 (9cb6373) and 0.5 (0da8582, with 4
to 11% steal time). The later commit also writes agent audio before it reads the carriers' sockets.

| Commit | Transport | Gateways | Gateway cores | p90 ms | Stutter | Rewinds | Generator p99 lateness | Verdict |
|---|---|---|---|---|---|---|---|---|
| 9cb6373 | SIP | 15 | 4.87 | 679 | 0% | 0 | 2 ms | Valid |
| 0da8582 | SIP | 15 | 5.36 | 678 | 0% | 0 | 2 ms | Valid |
| 9cb6373 | Twilio | 15 | 7.45 | 790 | 59% | 598,000 | 54 ms | Invalid, 1 talk-over |
| 0da8582 | Twilio | 15 | 6.96 | 1,027 | 89% | 546,000 | 315 ms | Invalid, 59 talk-overs, 2.9% refused |
| 0da8582 | Twilio | 30 | 8.23 | 884 | 81% | 92,000 | 232 ms | Invalid, 12 talk-overs |

In the last two, no gateway used half a core, so saturation of one gateway is not the whole cause,
and no gain from writing first is shown. The machine spent about 45% of its time in the kernel. My
guess is scheduling delay from loopback TCP; generators on other machines would test it.

## Libraries

Seeded fuzzing and unit tests found three faults that the gateway now works around:

- `webrtc-srtp` returns an SRTCP packet without authenticating it if its E flag is clear.
- `rsipstack` misreads `sip:+15550100;npdi@host` and escapes a `%` twice, so dialogs keep URIs as text.
- Its stream codec overflows on a huge `Content-Length`.

I use its transaction layer but not its dialog layer, whose snapshot cannot be serialized.

## TCP pacing was not the cause of the stutter

The test kernels default to BBR, which paces bursts, so it was a suspect. Selecting Reno on cluster
and Twilio sockets changed nothing. At 1,800 Twilio calls on three 8-core VMs, stutter was 0.1%, 92%
and 0% with BBR, and 3%, 89% and 0.1% with Reno. It followed the generator's lateness on each VM,
which was 3 to 133 ms at p99. The change was not kept.

## Second pass

At 10,000 calls SIP was just under 2,000 calls a gateway core, and Twilio runs were invalid or
stuttered. Profiles showed 36-41% of the gateway in user code, at the first touch of each call's state.

These runs are `peak` at 10,000 calls and `--duration-scale 0.13` on one 32-core VM, with temporary
switches, in turn, three times. SIP had 12 gateways and 17 generator threads, and Twilio 20 and 25.
The ramp is too short for latency figures. The host was slower in the third Twilio round, where three
of five runs were invalid.

| Variant | SIP gateway cores | Generator | Twilio gateway cores | Generator | Twilio stutter % |
|---|---|---|---|---|---|
| Before (`53bc663`) | 4.48, 4.46, 4.51 | 6.8, 6.9, 6.8 | 7.23, 7.37, 7.25 | 11.0, 11.0, 10.9 | 25, 23, 61 |
| All changes | 2.99, 2.96, 2.85 | 5.8, 5.6, 5.5 | 5.44, 5.30, 5.63 | 9.3, 9.2, 9.7 | 0.4, 0.4, 47 |
| But the generator waits in `epoll`, not for a 2 ms timer | 3.74, 3.73, 3.69 | 6.7, 6.8, 6.6 | 5.96, 5.89, 6.32 | 10.0, 9.7, 10.0 | 19, 15, 25 |
| But the gateway prefetches nothing | 3.53, 3.24, 3.26 | 6.0, 5.5, 5.5 | 5.96, 5.74, 6.25 | 9.2, 9.0, 9.7 | 0.5, 1.5, 74 |
| But its iterations are 2 ms, not 4 | 3.19, 3.12, 3.30 | 5.7, 5.6, 5.8 | 5.40, 5.34, 6.02 | 9.1, 9.0, 9.9 | 0.6, 0.6, 40 |

- **Half of the SIP gain, and a third of Twilio's, is not the gateway's own.** On loopback a write
  pays for waking its reader. A gateway with a remote carrier never paid that.
- Prefetching 16 calls at a time gains 9% on both protocols. 4 ms gains 7% on SIP and nothing on Twilio.
- `kiln-websocket` replaces tungstenite's buffers for each connection with one pair for each thread,
  and keeps its handshake and header codec. It had no switch. The 12% of Twilio's cost that the other
  rows leave unexplained is an upper bound on its gain.

Headroom mattered more than cost. With the same code, 15 Twilio gateways and 17 threads gave 5%
stutter (generator tick 4 ms), and 21 and 24 gave 0.1%, at scale 0.25. The busiest zone's gateways were
still 55% busy then, so the default is one for 400 calls. SIP prefers fewer: 2.95 cores on 15
gateways, and 3.73 on 20 (under a profiler, with 25 generator threads).

With defaults at scale 0.5 (`8ac2e1d`, then 500 Twilio calls a gateway, data in memory), one run each:

| Transport | Calls a gateway core | Calls a platform core | p90 ms | Stutter | Refused |
|---|---|---|---|---|---|
| SIP | 3,030 | 1,193 | 682 | 0.01% | 0.16%, for a slow log |
| Twilio | 1,656 | 927 | 682 | 0.04% | 0 |

The kernel now takes 73% of a SIP gateway, 78% of a Twilio gateway and 81% of the Twilio generator,
mostly in the loopback delivery inside each send. System call entry and descriptor lookup are about 5%,
which bounds the gain of `sendmmsg` or io_uring, so neither was built. GSO needs one destination for a
batch, and calls differ. Delaying TCP acknowledgements would stall a carrier that uses Nagle's algorithm.

## Refusals

A SIP carrier tries three gateways, and each asked two full controllers. A gateway now refuses by
itself while no live controller reports room. In `overload` at 300 calls on 24 controllers, the
refusal p99 fell from 60-76 ms (three runs) to 20 ms over SIP, and from 24 to 8 ms over Twilio (one run
each). `peak` at 300 calls still refused none.

## Final figures

Three seeds of `peak` at 10,000 calls on `2046cac`, with defaults and a real disk, on a 32-core VM with
little steal. All were valid, with no violations and no refused or dropped calls.

| Transport | Scale | Calls a core | p90 ms | Stutter |
|---|---|---|---|---|
| SIP | 0.5 | 3,470, 3,230, 3,420 (gateways) | 649-650 | 0.02-0.05% |
| Twilio | 0.75 | 1,125, 1,041, 1,066 (platform) | 651-652 | 0-0.1% |

## The same loads on another machine

One run each of `peak` at 10,000 calls and `--duration-scale 0.5`, on `b68b3d8` and another 32-core VM.
SIP was valid: p90 651 ms and 3,060 calls a gateway core. Twilio was invalid, with the generator 31 ms
late: no violations, p90 678 ms, 857 calls a core and 32% stutter. The platform took about a quarter more
CPU than in the published runs, so that load leaves little slack beside its generator. Steal was not recorded.

## `kiln-websocket` by itself

`cargo run --release -p kiln-websocket --example websocket_cost` reads and writes one 350-byte message
for each stream, on loopback, with tungstenite's buffers reduced to 1 KiB. The two alternate. These are µs
for each stream in six runs, on 8 reserved cores of a busy 32-core VM.

| Streams | `kiln-websocket` | tungstenite |
|---|---|---|
| 500 | 10.0, 8.6, 10.6, 11.1, 10.5, 9.3 | 11.1, 11.7, 10.2, 12.3, 10.9, 10.5 |
| 2,000 | 8.5, 8.5, 9.8, 9.4, 10.4, 11.1 | 10.9, 11.1, 11.4, 9.6, 10.4, 12.4 |

The means are 9.8 and 11.0 µs, system calls included, and it won 10 of 12 pairs. That is 11% of the
largest cost of a Twilio call, in the gateway and again in the load generator, for 286 lines. I kept it.
