# SIP calls in a zone loss

[Media paths](media-paths.md) have since replaced adoptions and the pause of playout.

## Problem

In the 40,000-call zone loss (`many-machines.md`) the median adoption took 1.0 s, about 1% took 6 s,
and 78 calls dropped. Two single frames were lost outside the fault, and overloaded runs had `talk_overs`.

## Slow and missing adoptions

I expected lost re-INVITEs or full queues. Reading the code found neither, but did find these:

| Cause | Change | Evidence |
|---|---|---|
| The processes of a zone die some milliseconds apart. A gateway starts to resume its calls on a live controller and dies. That controller removed the unfinished takeover, and replicas report the call of a live writer only after 5 s | The takeover finishes, and then asks for an adoption | A test in virtual time, for each moment of the takeover |
| The 200 was sent before the dialog was durable, so nothing could adopt that call | The 200 waits for it | A controller test |
| With its controller dead too, a call waited 700 ms, up to 250 ms for the replicas' scan, and 100-200 ms for the controller's | 250 ms after the closed connection, with no scan wait. A call whose resume has begun keeps 700 ms, because an orphan's payout is parked | Below |

The first matches the 6 s, but that is not proven to be what happened at 40,000 calls. With real
processes I saw 5.1 s only on a starved machine, where a takeover is long enough to hit.

Single runs at 1,500 SIP calls on four cores, `--duration-scale 0.25`:

| Workload | Outage p50 / p99 ms before | After |
|---|---|---|
| `zone-loss` | 1,179 / 1,339, one dropped | 431 / 587, none dropped |
| `staggered-zone-loss` | 1,164 / 1,325 | 473 / 606 (invalid: generator 25 ms late) |

At `4f78446`, `staggered-zone-loss` at 3,000 calls was valid: 1,924 adoptions, 384 / 549 ms, at most
551 ms, and none dropped.

The test kernel has no netem, so no run had added delay or loss. A test drops one re-INVITE.

**What failed.** I first put the dialog into `Open` (`fed79cd`), which saved a log write before the
200. A retried open makes a second call, though, and the abandoned one then had the same dialog. The
independent check saw it adopted, and its re-INVITE took the audio from the real call. The dialog is
now logged after `Opened`.

## Talk-overs and stale audio

| Cause | Change |
|---|---|
| The uplink's clock was read after the sockets were polled, and a backlog took several iterations. So the clock could claim speech that was still in a socket | The clock precedes the poll, and an iteration empties every socket |
| A stall of the carrier in a pause was filled with suppressed frames, and the delayed packets followed them. Stopping the generator for 700 ms made the agent speak 3.3 s into a protected pause | A source that has sent 1 s of silence gets no filler for 5 s. If it starts to suppress silence later, one reply is that much late |
| A gateway and its controller, cut off together, kept sending RTP after the adoption | Playout pauses with no acknowledgement for 250 ms and no caller audio for 40 ms. The first condition alone would turn a slow log into stutter |

One kind remains, and my explanation is unproven. TCP gives coalesced segments the timestamp of the
last. In the one history that I read, a starved Twilio generator gave 14 frames the same time, so a
continuing reply looked like a late start. Backdating them could hide real stutter, so it is not done.

## Single frames

The gateway discarded a stream's first packet if the second overtook it. The first packet to arrive
now waits 40 ms. I cannot show that this caused the two frames: a loss in the tunnel would too, as
would a packet that is reordered by over 40 ms, which is logged as a gap. Both still count as
`frames_lost`. A run is now also invalid if the sender's interface dropped packets.

With repeated gateway kills and four clusters on one host, two runs of four began a leg with frames
that the caller never sent; after the next change, none of four. The likely cause is that a
survivor on the same host bound the dead gateway's RTP port, to which a shared carrier socket was still
sending another call. A gateway now binds 24 ports ahead of their use, and assigns no route that is
receiving packets. A burst that needs more new ports within one packet time is not covered.
