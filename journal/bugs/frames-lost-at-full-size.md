# The `frames_lost` of the full-size runs

**Problem.** Two runs of 40,000 SIP calls reported 4,438 and 165 lost frames, nearly all on late generators. Were they Kiln's?

**Method.** For each generator, its missing frames against its interface's drops. For each gateway host, the frames that the logs lacked against the
packets that never arrived. In the second run 249,093 frames were missing and 249,872 packets never arrived, and 86 of 88 hosts agreed. The two that did not
had also lost frames of generators without any drop, always 36 to 47 at the end of a leg.

| Frames | Cause | Whose | Change |
|---|---|---|---|
| About 590 | A call left a gateway whose host held packets for 0.7 to 1.5 s. The source ended after 150 ms without a packet, and the rest arrived at a released port | **Kiln** | A retired RTP source waits for 4 s without a packet |
| About 3,680 | The generators' own drops. One unexplained frame made all of a host's losses violations, and they took the examples' quota | Checker's count | Losses within a leg are reconciled first. The verdict is the same: any excess is a violation |
| 167, and 43 in the first run | "The log has no gap": a stall was filled as silence, and the next packet revealed the loss. The checker forgot such a run at the end of an archive part. The histories fit that, but do not show the parts | Checker | Runs are joined across parts |
| The same | Any lost packet made the gateway doubt that the source sends its silence, so it filled a stall after 200 ms. It also logged the carrier's state twice for each loss | Kiln, without a lost frame | A jump that the sequence numbers explain changes nothing |
| About 120 in the first run | "Its own loss": the socket's drop count raced with the packet ring | Kiln's label | Fixed by `168ebd5c`, and absent from the second run |
| 1 in the first run | In the middle of 83 late frames. Two frames of one hole with the same 32-bit digest would look so, about once in 20 runs (estimated). Not proven | Probably the checker | Each late frame takes a missing frame of its own |
| 2 in the first run | The line stayed open for 2.04 s after the agent's hang-up, and the checker allows 2 | The BYE's transit | None |

**Options for the end of a leg.** Nothing marks the last RTP packet. The new gateway's first sequence number would, but a carrier may restart its numbers at a re-INVITE.
A wait in proportion to the stream's delay misses a stall that begins at the move. The fixed wait costs a port for 4 s, and prolongs a drain by as much.
It is below the 5 s after which a stalled stream is filled.

**The payout.** That caller heard "5000" whole, lost the last 80 ms of "pounds" in the network, and keyed 5000. A payout is judged by what she said and meant, whatever the line lost,
so the checker was wrong. The limit of 40 ms now applies only to a number, whose end can change the amount.

**Still inexact.** Counters are totals, so up to 99 lost packets of a host that were no frames could have hidden as many of Kiln's.
