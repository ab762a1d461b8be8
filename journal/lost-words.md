# Lost words in simulation and on noisy machines

**Problem.** At `4e9e2e43`, 16 of 20,001 seeds failed. A run of 40,000 SIP calls without a fault had 121 `frames_lost`, 51 `talk_overs`,
one `stale_audio` and one `actions_uncommitted`. None had been explained.

## The seeds

| Cause | Seeds | At fault |
|---|---|---|
| After the agent's hang-up, the gateway discarded audio until the close was durable, for up to 10 s. The call could even continue elsewhere | 4 | Gateway |
| A word was divided between the turn and late frames, with under half in each. No recognizer could get it, and the agent did ask again. Seed 8811881 of `e43f86a1` too | 2 | Checker |
| A stream died before its first logged frame, and its `SourceEnded` was not taken for a gap | 1 | Checker |
| A retried call kept the previous dialog's CSeq, so its BYE was rejected | 2 | Simulated carrier |
| Keys were sent to a stream before its start | 1 | Simulated carrier |
| Ownership returned to a source whose first re-INVITE was unresolved, so its old audio got the new rank | 1 | Moves |
| A move took 2.4 s in an inbound partition, or never came while the only busy gateway heard no carrier | 2 | Moves |
| A fragment taken for a request for a person; advice without a question; an announced transfer that the line lost | 3 | Agent, simulated caller |

**The hang-up.** The ingest protocol accepts no frame after `Close`.

| Option | Result |
|---|---|
| Hang up first, log until the audio stops, then close | Not built. Twilio's webhook would find an open call and reconnect it |
| Close only with a lease, and release the caller when the lease ends | Built first. A partition that began in the last 500 ms still lost frames, in 1 of 6,000 seeds |
| Close only with a lease, and release the caller at once | Chosen. Without a lease the frames are still logged, and the next controller repeats its request |

## The noisy run

| Finding | Cause | Evidence |
|---|---|---|
| `frames_lost` | Not the printed examples, which all reconciled: on each of the 88 gateway hosts, the missing packets were at least the frames blamed on the network. They had filled the quota of examples | All 121 belong to nine generators that dropped 2,000 to 28,000 frames at their own interfaces, eight of them without a moved call. Losses at a call's ends or at a move were not reconciled. That is an inference, because no history was kept |
| `talk_overs` | Most are restarts in the middle of a word, after a gap of the gateway's own. A paused virtual machine runs its timers before the held packets reach it, and the fence judged by the time of the read. Gaps of lost agent packets counted as restarts too | The histories; unit tests of both. The share of each is unknown |
| `actions_uncommitted` | The caller heard all of the offer in 3,192 ms, with no gap of 60 ms. The checker counted a word as unheard if only its last packet was lost | The run lost 7,767 agent packets, and had 10,813 payouts. An inference too |
| `stale_audio` | A held packet is known to have left only within 60 ms of its timestamp, so a frame from 41 to 80 ms after the cancellation cannot be cleared | Reproduced in 1 of 2,400 noisy seeds, where the audio also ran 56 ms ahead of its timestamps (below) |

A start now waits while the caller's frames are overdue. The first version also held a start after a *gap* in her frames until the controller
had seen them, and missed a stream whose delay grew and then ended in a burst. The rule now looks for the burst.

With that rule the checker need not excuse a start over unread input, whatever delayed it.

## The next run, with packet traces

At `df66a7bb`, with a frozen zone, the valid generators had 84 `talk_overs`, 6 `stale_audio` and one `frames_lost`.

| Finding | Cause | Change |
|---|---|---|
| Most `talk_overs`, and the `stale_audio` | The caller's frames reached a gateway 0.2 to 2 s late, while it kept reading. The checker excused that only if the gateway also never paused | It now judges a start by the newest frame that had been read. Holding the agent back for a standing delay was rejected: a slow route would silence it |
| Gaps of 80 to 130 ms with no hold | A new talkspurt skipped the time that the playout then caught up with, so audio left up to 60 ms ahead of its timestamps. That hid as much of a hold | The playout follows the RTP timeline |
| One frame among late ones | Probably a 32-bit digest shared with a logged frame, as in one stress seed | Late frames are matched to the holes first |
| Losses flagged as the gateway's own, on an invalid generator | Probably a race between a port's drop counter and its ring counter | They are read in the other order |

A stress seed also showed a real loss of 77 frames: a copy that had delivered only fillers was marked as transcoded, and its backlog discarded.

## A review of the checker's changes

A second model asked of each wider rule whether it can hide a fault of Kiln's.

| Rule | Could hide | Now |
|---|---|---|
| A start is judged by the newest frame read | A gateway that resumes, reads part of its backlog and starts; any lag under 60 ms; any delay on Twilio | The gateway's pauses, and at least 60 ms, are subtracted |
| A divided word may be `<unk>` | A failure to give the recognizer the logged part as context | Removed, so the two seeds above are Kiln's failures |
| Frames that cross a hang-up | Any number of holes, after one slow frame | Only within 500 ms of the last logged frame |
| Lost agent packets are no restart | Packets that the gateway skipped | Only with a network |
| Packet counters reconcile a call's ends and moves | As many frames as other lost packets | The simulation matches each frame. The benchmark has only totals |
| A rejected lookup needs no ledger entry | An invented answer | Only its timeout, which is counted. The checker cannot tell whether a fault caused that |
| Reordering by at most 120 ms | The first unsolved case below | 300 ms again |
| 40 ms lost at a word's end; a source without frames | Nothing: she heard the word, and the frames still need a gateway's fault | Kept |

## Not solved

- A word in packets that are reordered by over 200 ms has no transcript, and the agent may not ask again (1 of 1,200 seeds with reordering of up to 300 ms). The checker now reports that.
- If ownership returns to a source whose earlier re-INVITE is unresolved, its audio can be stored out of order. RTP timestamps in the frames would order it.
- A packet that a BYE overtakes, or that follows the end of its source, is not logged. The simulated BYE overtakes none.
