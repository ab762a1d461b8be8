# Lost words and talk-overs at full size

**Problem.** A zone's loss at 40,000 SIP calls had 7 `frames_lost`, 2 `words_lost` and 27 `talk_overs`. Overloaded runs on one machine had 7 to 94 `words_lost`.
Only one history survived, so each cause below was found at small scale. That it explains the full-size count is an inference.

## Words that were "in no committed transcript"

The benchmark deleted each archived pack at once in a workload without faults. A replica that has fallen behind takes its frames from the archive at a takeover, and found none.

| Run, at `c29eb465` | `words_lost` |
|---|---|
| Nine runs with starved controllers, starved or throttled logs, or paused workers, as declared faults; over 9,000 dropped calls | 0 |
| 600 calls without a declared fault. Three times, a replica and `asr` were stopped from outside, and then a controller and another replica | **374** |
| The same with a harmless declared fault, which keeps each pack for 45 s | 0 |

Packs are now always kept for 45 s. **Wrong guess:** that the checker took the tail of an interrupted question for a reply to the interruption. No run showed it.

## An interruption inside a gap

The caller said "thanks, goodbye" to a frozen gateway. The reply continued at the new one, and ended in "Anything else?". The call ended before the old gateway returned,
so she never learned that she was unheard. With a dead gateway she never would have.

| Option | Outcome |
|---|---|
| Ask her to repeat after the reply | Most callers said nothing |
| Delay the hang-up until the gateway returns | Up to 65 s, and she can hang up herself |
| Say "Sorry, the line broke up." before the reply continues | Chosen. It is synthesized ahead, and replaces the filler that played there |

The prompt has no default, because an existing agent in another language would say it in English. The first guess, a late transcript between the agent's decision and the
line's close, was not the cause. The next change widens that window, so the decision is now a record, and the checker compares the late audio with it.

## RTP in flight at the agent's hang-up

The gateway closed the call as it sent its BYE. It now logs until the response and 500 ms without a packet. Without a response, or if packets are overdue at it, the wait is 4 s.
A fixed 4 s would hold every call's slot that long. Closing the line first, and logging the rest as late frames, needs a new ingest message.

**Cost.** If the gateway dies in that time, the call closes as `Lost`. **Still lost:** packets that a stall of the media path alone holds for over 500 ms, if it starts in the last 80 ms,
and packets that the caller's own BYE overtakes by over 150 ms.

## Talk-overs

The simulator played a zone's loss with 90 SIP calls, pauses of each node for 10% of the time, and delay spikes for 15% of it each way. 100 seeds have about 6,100 moves.

| Found in | Cause | Change |
|---|---|---|
| The first 100 seeds | A new leg did not know that the carrier sends its silence, filled a stall of 200 ms, and started over the speech that the network held | The first packet restores that knowledge, and no audio starts in the first second of a stall before it |
| The first 100 seeds | One packet that was 126 ms late counted as fresh input | No audio starts after a packet whose timestamp shows a delay of 30 ms |
| Seed 98013436 | A gap that held the end of a digit counted whole as her pause | The rest of the word is subtracted, as far as the recognizer reports it |
| `peak` at full size | False: a packet's departure was known only to within 60 ms | A sound's first packet has a timestamp within 20 ms of its departure |
| The same 100 seeds again | False: the network delayed a packet by 65 ms, which looked like a restart | The gateway skips timestamps after its own gap, so a packet with the next timestamp is no restart |
| The same 100 seeds again | False: a new leg's first audio had no faster packet before it | A later one dates it |

After all six, 200 fresh seeds with 12,268 moves had no violation. Continued audio, and the caller's packets, are still dated only to within 60 ms.

## The catastrophe, without these changes

It ran at `78f9e407`, so no change above has been tried at full size. It had no `frames_lost` and no `words_lost`, but 104 `talk_overs`. Of the 132 with a trace on all generators, 7 fell in the zone's loss.
The gateway read the caller's first frame of speech 160 ms after it was sent at the median, and 440 ms at the 90th percentile.

| At the start, the gateway had read | Count |
|---|---|
| Under 120 ms of her speech, and was still reading older frames | 110 |
| Under 120 ms, and nothing in the last 120 ms | 6 |
| 120 ms or more | 15 |
| The start was in a protected pause | 1 |

The log has read times and no arrival times, so a delay in the host's network and a gateway that lags on its packet ring look alike. The kernel's timestamp in each frame would tell them apart.
Holding starts while the input lags was not tried, because a lasting delay would then be dead air.
