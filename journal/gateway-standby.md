# Covering a gateway's pauses

## Problem
At full size, about half of the stutter came from the gateways' own pauses. Hosts steal each virtual core separately, and Linux cannot
move a thread off a core that does not run. A longer lead from the controller does not help, because the gateway must send every 20 ms.

## Options
| Option | Verdict |
|---|---|
| A second thread sends queued frames | Not built. To obey the fence it must read and flag the caller's input, and share each call's RTP, SRTP and TLS state |
| **Standby threads run the whole loop when it is late** | Chosen. One thread runs at a time, so the fence and the input rule hold unchanged, for SIP and Twilio. |
| The same, with sends queued and made outside the lock | Rejected: a queued frame has passed the fence (`19398e5e`) |
| **One frame at a time is written outside the lock** | Chosen for RTP. See below |
| Several gateways on a host | Works with the above, because a stall inside an iteration then holds fewer calls |

## Measurements
`peak` at 900 calls on three gateways and five cores, with 50 s measured. Each core of each gateway stops for 30 to 200 ms, 3% of the time,
as in `paused-gateway-cores`. "Pauses" are gaps of over 40 ms between iterations. The loop without standbys is a single paced sender, so its row stands for the floor.

| Variant | Transport | Pauses | Stutter |
|---|---|---|---|
| No standby | SIP; Twilio | 44; 48 | 58%; 59% |
| One standby, not pinned | SIP | 24 | 42% |
| **Three pinned standbys** | SIP, twice; Twilio | 8, 6; 9 | 23%, 24%; 30% |
| With nine gateways | SIP | 7 | 5.8% |
| With three gateways, and sends outside the lock | SIP, twice | 0, 2 | 0.03%, 0.13% |

One pause reaches every reply of its gateway, so these figures rest on few events. The uncovered share, 14 to 19%, is about the loop's
utilization. The fault starts at random times. A real host may mostly delay the wake-up of an idle core, which is always covered; that was not measured.
The standbys took 2% of a gateway's profile. One run of the last row had a `wrong_replies` about an earlier claim, and the others had no violation.

## Writes outside the lock
The prototype in the last row queued frames that had passed the fence. A standby could send one 24 ms later, a pause of the whole host delayed a fifth
of the calls' frames instead of one, and the stalled thread's packet arrived after its successors.

The safe form takes one frame through the fence under the lock, releases the lock, and writes. A thread that takes over continues the same iteration,
and holds that one call before the fence until the write returns. Twilio's writes stay under the lock, because they change a stream's TLS state.

`paused-gateway-cores` with 700 SIP calls on three gateways and four busy cores, alternately:

| | Seed 1 | Seed 2 | Seed 3 | Gateways' cores |
|---|---|---|---|---|
| Writes under the lock | 17.4% | 18.9% | 11.4% | 0.44 |
| Outside it | 8.4% | 11.6% | 14.4% | 0.45 |

The prototype's 0.1% was luck: each figure rests on about ten pauses. Timing the loop gives a steadier answer. Writes are 56% of its time, and of 13 stalls
of over 30 ms that held the loop, 12 began in the other 44%: 5 in polling and reading the controllers, 3 in the callers' packets and 4 in the uplinks.

## What stands in the way of 2%
A stall that starts at a random time holds the loop with the probability of its locked share, 5% at 233 calls. With 0.26 stalls a second and
replies of 5 s, that gives 6.5%. Only smaller loops reduce it, which several gateways on a host provide. On virtual machines that lost 5% of
their CPU, nine gateways with 555 calls each had 0.94% ([full size](full-size.md)).

## Placement
No thread helps when the whole host pauses. Each gateway reports its pauses of the last minute, and measures them while idle too, so its idle
loop ticks every 10 ms instead of blocking. Controllers tell the worst to answer new calls with 503. With one of three gateways paused 3% of
the time and 900 SIP calls, stutter fell from 38% to 20%, and no call was refused (one run each). That gateway keeps the calls of its first seconds.

At most a tenth of the gateways are avoided: a carrier that tries three at random then loses at most 0.1% of its calls. Calls in progress
are not moved, because a move interrupts a reply too, and takes 850 ms on Twilio.
