# The hold ended before the caller had heard the announcement

**Problem.** A gateway's playout position says what it wrote to the carrier. With 500 to 900 ms of delay toward the caller, 10 of 57 payouts were released before her
second after the announcement had passed. A zone failure at 40,000 calls had 7 such payouts. A trunk without RTCP could also lose the spoken amount unseen.

| Option | Outcome |
|---|---|
| A longer fixed hold | Any constant fails at a longer delay, and costs every line |
| A second position in each caller frame, confirmed by the carrier | Exact, but changes the frame's format |
| The existing flags, and the client's declaration of its carrier (chosen) | No change per frame. A report covers only audio that is 1 s old, which costs up to 1 s |

The last second now starts at the client's position, 500 ms after it on Twilio (a later mark sets `PLAYOUT_LATE`), or at the first RTCP report that covers the announcement.
Without reports it starts after 1 s, and her answer must contain the amount, which is the only evidence that the terms arrived. The start of the terms comes from
the position too, because audio is now sent 500 ms ahead.

**Results.** `late-downlink` at 200 calls paid 68 of 68 and 73 of 73 approvals on SIP (two seeds), and 68 of 68 on Twilio, with no wrong payout.

**Cost.** The hold is 0.5 s longer on Twilio and 1 s on a trunk without reports. With reports every 5 s it is 3.5 s longer on average (counted), and fillers play meanwhile.

**Found on the way.** The turn policy took "2400" for the start of a policy number, and waited 4 s. The echo rule took a prompt "2400 pounds" for an echo of terms that had ended
3 s earlier; it now times the terms and the question apart. A SIP gateway marked only the silence of its backlog as late, so noise could end a hold before an `INFO` key. It now marks every frame.

## What no listener can do better
- Without reports, a delay of over 1 s changes no input of the call. Neither does a delay or a loss beyond the device that reports, or a whole talkspurt that is
  [lost before a relay](marker-bit-hides-loss.md).
- A [bystander](bystander-approved.md) at the caller's level and pitch differs only in spectrum. A speaker model could tell them apart; scripted audio cannot test one.
- Lost silence and a lost "no" are the same frames, so a line that never has 3.2 s without a loss [cannot be paid](unpaid-on-weak-lines.md).
