# Media paths

## Problem

A call had one leg, and a new leg fenced the old one. So every wrong suspicion of a gateway lost its frames,
and [leg claims](leg-claims.md) grew a rule for each way to be wrong. The simulator ran a substitute for the
gateway, which had none of the real one's faults. [Failover](../docs/architecture.md#gateway-failover) describes the replacement.

## Simpler rules that fail

| Rule | Counterexample | Kept as |
|---|---|---|
| No lease, or one that starts at an acknowledgement's receipt | A gateway and its controller are isolated together, and two gateways play | Model |
| Log the new owner without waiting for the fence | The old one plays through a barge-in | Model |
| Shared CSeq numbers or SDP versions; no re-INVITE from an owner that returns | A delayed re-INVITE keeps the audio for ever | Model |
| A 200 ms lease | It stutters in 88% of 200 ms log stalls (calculated) | |
| A placeholder for a lost packet counts in deduplication | It wins, and an acknowledged frame is lost | Placeholders have no digest |
| Consent continues across a change of source | The caller's "no" waits in a frozen gateway, and the payout is made | Consent tests |

## Where this differs from the design

| Design | Built | Why, and the cost |
|---|---|---|
| Sources share the carrier's RTP numbering where it exists | They align by equal samples only | One rule for SIPREC, renumbering proxies and Twilio. Without a copy every move is a gap, and the position of late frames is an estimate |
| The old owner sends a release | The controller waits 100 ms, or 550 ms after a takeover | The wait is needed anyway for an owner that cannot answer |
| A gateway asks to own a call | Only the controller moves calls | Gateways need no connections to each other |
| Owner and source numbers are separate | One counter | A source can claim the log before it knows its owner number |

## What the checks found

The model runs the real merger and ownership code. It does not cover clock drift, which the waits' margins
absorb, or a pause between the check and the send, which a gateway test covers.

| Found by | Fault | Fix |
|---|---|---|
| Model | A fenced controller had the carrier redirect a healthy call | It logs `OwnerSuspected` first |
| Model | Duplicates are not logged, so after a takeover a source's position was stale, and late frames were out of order | The position follows from the logged offset and the client's acknowledged count |
| Model | A copy's frames from before its first match were dropped, although they filled a gap | They are late frames |
| Simulator | A controller that had lost the call refused a newer source, which then gave up | The source goes on searching |
| Simulator | An owner that got its call back hid the audio that its rival had received | Its new rank starts at its next loss or silence, with a gap |
| Simulator | A source was released before its last acknowledgement | The release follows it |
| Simulator | A word at a change of source was in neither transcript | Late frames are recognized with 500 ms of context |
| Simulator | The late frames of an owner that never fed the log preceded its predecessor's audio | Its position advances with that audio |
| Simulator | After a takeover, a copy's backlog over two gaps was logged at the first | `LegStarted` has a digest of the audio after the gap. `gap_ms` is too inexact: 80 ms for a gap of no frames |
| Simulator | A copy that had stopped was logged before the feed's backlog | It waits until the log advances or the feed ends |
| Simulator | A starved owner's delay counted as the silence that starts its new rank | Silence needs a logged filler |
| Simulator | A key sent by INFO or Twilio during a loss was logged at the loss's start | It follows the audio that was overdue when it arrived |
| Simulator | An owner that returned without a gap was not heard after a takeover | A superseded source that feeds the log has taken its next rank |
| Simulator | A returning owner that had never fed the log appended its old backlog | It too keeps its old rank until its next loss or silence |
| Simulator | So did one whose old audio was still pending | The same |
| Simulator | A returning owner's late frames preceded the intermediate owner's audio | They go to the gap before the next higher rank |
| Simulator | After a takeover, an owner's backlog was not split at a copy's audio | Gap digests match like anchors |
| Simulator | A turn with a gap withdrew a payout, and counted as asking again | A turn with a further step does not count. A transcript before that step still causes no question |
| `gateway-faults` | After the close, a partitioned copy's last frames were logged at the start of its loss | Its position skips the loss, and the logged audio beyond the 5 s limit on placeholders |
| `starved-gateways` | A successor's re-INVITE overtook the first 200, and its 481 closed the call | It ends only that source while the log has no frame |
| `busy-gateways` | An owner that returned played before the carrier had moved back | It waits for its re-INVITE's response |

## Starved gateways

With 1,400 SIP calls beside 8 busy loops, the first version changed owners 2,663 times. Requiring a target
to have been healthy for 2 s gave 3,291: the gateways' loads differ threefold, so the lightest one is
healthy until hundreds of re-INVITEs arrive at once, and then the emptied one is. No report from before a
move can prevent that. A gateway now accepts 16 invitations in each iteration of its event loop, and none
while iterations are slow. One run of 704c0fd then had 291 moves and lost no frame. 554 callers hung up,
because the busiest gateway had CPU for their audio only.

A later run lost 7,381 frames, and seed 1771 lost 1,968 and 2,560 in two repeats. The guess was a close that overtook
the audio. The dumps showed two other causes:

| Cause | Evidence | Fix |
|---|---|---|
| Iterations grew without bound, so calls had no frame for 15 s and closed as `Lost` | One gateway's took 1, 10 and 14 s. Page faults were 30% of the gateways' samples, because a backlog grows the heap | [A resident reserve](failover-time.md#by-fault-and-phase) |
| The gateway ended such a call's source before its apology | The logs that were read ended 3 to 22 s before the BYE | The source lasts until the hang-up |

With both, the same seed lost no frame, and dropped 602 calls instead of 1,020. The two were not measured apart. An
iteration still reads every socket, so a gateway was silent for over 3 s and lost 338 calls to one that then starved
too. It now sends its full batches while it reads. At 3dcb020, which also has cheaper packet I/O, four runs lost no
frame. Two had no move, and 0 and 1 dropped calls. Seeds 6102 and 6103 had 423 and 392 moves and dropped 464 and
140 calls. They are undiagnosed.

Shedding silence used the flag that stops a former owner's RTP. After one iteration of over 40 ms, it also dropped agent
frames that had passed the fence and counted as heard. Shedding now only defers the next silent packet.

## The drain's leg outage

`leg_outage_ms` is the time from a fault's start to a call's move. A draining gateway serves each call until its caller
is listening, for up to 15 s, so the p99 of 15 s is that wait. Dead air in the turns with a move had a p99 of 3.9 s,
against 2.8 s in the steady period, and no frame was lost (2,000 SIP calls, seed 22).

## A new copy's backlog

In a valid Twilio run of `gateway-faults` at 800 calls, 2.1% of turns in fault windows were asked again. A copy that
attached with over a second of audio preceded the 50 anchors, so its first frames were logged as late although they
were duplicates. They are now dropped at the first match, and the same seed asks for no repeat.

## Size

These are the lines without tests, and the `Duration` constants, of the files whose job is failover or liveness. The
merger is left out. The aim of less code than da03fc8 is missed: logged sources and owners need more than leg claims did.

| Crate | Files | da03fc8 | 54a6eee | bd38f55 |
|---|---|---|---|---|
| Client | Attempts, connections, health, placement, legs or sources, lease | 924 | 870 | 850 |
| Controller | Clients, handover, hang-ups, legs or sources, takeover | 1,105 | 1,273 | 1,303 |
| Gateway | Apology, failure, handover or source, isolation, invitations, adoption | 864 | 758 | 775 |
| Media | Paths and effects | | 1,163 | 1,227 |
| Liveness | Monitor, placement, results | | 572 | 665 |
| All | | 2,893 | 4,636 | 4,820 |
| Constants | | 57 | 56 | 54 |
