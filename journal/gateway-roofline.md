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
along each call's buffers. Sharing those buffers and `sendmmsg` are untried.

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
