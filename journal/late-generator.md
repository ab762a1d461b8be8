# Violations that a late generator reports

## Problem

Starved Twilio runs reported `talk_overs` and `stale_audio` ([starvation](bugs/starvation.md),
[dead air](gap-dead-air.md)). The guess was that TCP gives unread segments the newest one's timestamp. The
alternative was a fault in the gateway.

## Evidence

In a temporary build, the gateway put its write time into each media message, and the generator read the
clock after each of its own writes. Both use one monotonic clock. The unchanged checks then ran on each call
with the recorded times, and again with those.

All runs are `peak` at duration scale 0.5, with the cluster on two cores and the generator on another. "Paused"
is about 70 stops of 50 to 400 ms. "Starved" is 14 busy loops beside six generator threads. "Held" is
`frames_held_after_fence`. Each row is one run.

| Fault | Calls | Lateness p99 | Recorded times | Gateway's write times | Both sides' write times |
|---|---|---|---|---|---|
| Generator paused | 700 | 538 ms | None | None | None |
| Gateways paused | 700 | 7 ms | None | None | None |
| Both paused | 700 | 430 ms | 2 `talk_overs`, 4 held | None | None |
| Generator starved | 750 | 978 ms | 882 held | None | None |
| Generator starved | 1,500 | 4.5 s | 7 `talk_overs`, 78 held | 12 held | None |
| Everything starved on three cores | 395 admitted | 28 ms | None | None | None |

So the guess was right for all nine. Eight were "restarts" in the middle of a word: a frame took the timestamp
of later input, which looked like a gap. The last column shows a second error. The generator reads its clock
before a batch of writes, and can be preempted in between.

I expected a paused generator alone to reproduce it, and it did not. No traced run had `stale_audio`, or a
talk-over at exactly 120 ms, so the cause of those earlier reports is inferred.

## Options

| Option | Decision |
|---|---|
| Exact times from a packet socket | Not built: it needs privileges and a copy of every packet |
| The gateway's write time in each message | Only for the experiment: Twilio's protocol has no such field, and the checker would trust the platform |
| Judge at the earliest possible time | Rejected: it is weaker in valid runs too |
| Judge as before, and mark what does not hold at the other bound | Chosen (`ff8041e`). Only a run that is invalid for lateness counts those apart |

| Run with the change | Lateness p99 | Violations | Inconclusive |
|---|---|---|---|
| Generator starved, 1,500 calls | 4.5 s | None | 17 `talk_overs`, 1 `stale_audio` |
| The same, new seed | 3.9 s | None | 8 `talk_overs`, 1 `stale_audio` |
| Both paused, over Twilio and over SIP | 455, 396 ms | None | None |
| Generator paused; a gateway without its stamp check that delays the controllers' messages by 250 ms | 541 ms | 74 `talk_overs` | 132 `talk_overs` |

That planted fault caused no `stale_audio`, so only the checker's tests show a conclusive one.

## Three other faults

**A gateway logged frames with a time from before their arrival (`4a86f5c`).** It used the start of its
iteration. The checker maps the clocks by the smallest delay, so one pause inside an iteration moved every
cancellation of the leg later, which would hide stale audio. The true offset is 0 on one machine. The estimate
was up to 383 ms in a *valid* run with paused gateways, and up to 2 ms with running ones. With the clock read
after the socket, it was at most 0.2 ms in two runs with paused gateways. A later time would also have shortened
the gateways' `frame_ack_ms`, so that still counts from the start of the iteration. Earlier carrier runs with
stalled gateways prove less about `stale_audio` than they seemed to.

**One poll reports at most 4,096 sockets (`c8a3240`).** A gateway holds up to 10,000 Twilio streams, and after a
stall all are ready. Its uplink then claimed input that it had not read, and the agent resumed over that speech.
I scaled the limit to 100 for 250 streams a gateway, and paused the gateways. Three seeds had 8, 6 and 13
frames in bursts that the gateway began to write over her speech. With enough polls for every socket, they had
none. The checker had counted those frames as held, because the log shows only when a gateway read a frame. This
was not run at 4,096 streams.

**The checker deleted a call's audio unread (`469c1c9`).** The traced 1,500-call run also had 2,386
`frames_lost` and 10 `words_lost`, all in one call whose first pack no longer existed. A thread registered new
calls only after a pass that sent their first frames, and that pass took seconds. A test shows that order, and
two repeats after the change lost nothing.

## Cost

Six simultaneous pairs of 700 Twilio calls without faults, before and after all four changes, with the cores
swapped each time. All were valid and without violations, and p50 was equal in each pair.

| Figure | Before | After |
|---|---|---|
| Voice-to-voice p90, ms | 651.8, 654.3, 654.8, 650.8, 647.7, 648.7 | 649.7, 650.8, 652.8, 650.2, 648.7, 649.2 |
| Gateway cores | 0.33-0.43 | 0.34-0.42 |
| Generator cores | 0.43-0.53 | 0.43-0.54 |

The first three pairs all favoured the new code, although latencies use the same times, so I ran three more.

## Open: SIP senders that stall for over 5 s

Two starved SIP runs of 1,500 calls were 19 and 17 s late. They reported 230 and 171 conclusive `talk_overs`,
and 27 and 9 `words_lost`. After 5 s without packets a gateway logs silence. I read five histories of each key:

- Each talk-over was a filler that started in such a gap. The checker counts a word as ongoing speech until its
  last frame is sent.
- Each lost word was split by such a gap. Its larger part had a final transcript in the turn that was open when
  she hung up. The checker assigns a word to a turn by its first frame.

Neither check was changed, because either change would also apply to valid runs.
