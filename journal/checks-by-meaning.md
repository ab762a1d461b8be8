# Checks that judge what the caller meant

## Problem

Release `da03fc8` passed both checkers, yet paid a caller who said "yes" to "Are you still there?", and lost
600 ms of speech when a gateway froze. The checks had been fitted to the product:

- Their callers never said anything that Kiln could get wrong. Words lasted at least 220 ms, above Kiln's
  200 ms limit for loss, and every answer came within 700 ms, before any reprompt.
- An approval was read from the committed transcript, so the log was compared with itself.
- Each limit of the design had become an exemption: any hang-up excused a short hold, any fault of a gateway
  excused its losses, and any outage in the last 20 s excused a dropped call. Nobody counted their uses.

## Decision

Each caller records the intent of every turn. A payout is judged from those intents and the audio that the caller
heard; the log supplies only the position of the release. Every draw spans the threshold that it tests, and every
remaining exemption is counted in the output.

| Option | Why not |
|---|---|
| Classify the caller's words with the platform's grammar | A fault in the grammar would be on both sides |
| Time the release by the ledger | The ledger has no clock in common with callers on other machines |
| Let the operator execute only what the caller approved | It tests the check's operator, not Kiln. The Python check now tries every parked action without reviewing it, and a payment without consent is a violation |

## The new checks on `da03fc8`

The nodes ran the released binary. The Rust check was built on `53c06df`, the last commit that can join it.

| Check | Run | Result |
|---|---|---|
| Rust | `consent.toml`, 200 calls, seed 71 | 8 `actions_uncommitted` among 72 payouts |
| Rust | `gateway-pause.toml`, 60 SIP calls, seed 72 | 1,950 `frames_lost` |
| Rust | `busy-gateways.toml`, 900 Twilio calls, scale 0.7, seed 73 | 24,771 `frames_lost`; 23 `actions_uncommitted`; 447 dropped |
| Python | No faults, 90 callers, loss and disconnects, seed 8101 | 25 findings of `actions_uncommitted` among 81 payouts |
| Python | `basic`, seed 8102 | 8 runs of `frames_lost`; 6 `actions_uncommitted` |
| Python | `partial`, seed 8103 | 5 `dropped`; 1 `unanswered`; 8 `actions_uncommitted` |

No other key fired in these runs, so the shorter words and longer delays caused no false alarm there.

## My own errors

Runs of the new platform showed these false findings, each confirmed in the call's history:

- A request to repeat that the caller interrupted did not count as one.
- The hold of "yes [4.6 s] please pay it" was timed from "it", although the payment was announced in the pause.
- The amount in the announcement was taken for a new offer, so a second "yes" restarted the hold.
- A key that the line lost took the match of the next equal key.
- 2,030 actions that queued behind a slow claims system counted as missing, although their logs were open and said
  that retries continued. That finding was right, and [its exemption was removed](background-actions.md).
- The Twilio carrier sent a stream with an unknown address to the webhook's gateway, which put both copies of a call
  on one gateway.

## Stale audio under starvation

A trace with true times had shown that all 96 "stale" frames of starved gateways were written before their
cancellations. Two errors add up. TCP gives unread audio the newest segment's timestamp, which
[an earlier trace](late-generator.md) also showed. And a record echoes the newest clock value that the controller
has, so while a gateway stalls, every cancellation is dated at the start of the stall.

The checker knew the first bound, but counted a finding as a violation even if it held at only one bound, unless
the generator's p99 lateness was over 20 ms. That percentile says nothing about one late read. Now such findings
are always counted apart, and a stall that follows the echoed clock widens the bounds. With a generator on time,
the first bound is about 4 ms wide. To make up for trusting the log's times less, 500 ms of continuous speech
counts as a cancellation whatever the log says.

I could not reproduce the symptom: the 900-call run above, and one with 1,300 calls and 14 busy loops, had no
`stale_audio`. So the second error is shown by the controller's code and a test of the checker, not by a run.

## Review of the exemptions

A second reviewer compared each change with the definitions.

| Change | Verdict |
|---|---|
| A finding that holds at only one bound of a TCP timestamp is counted apart | Kept. The kernel's timestamp is wrong, and a trace proved it |
| A stall of the gateway widens a cancellation's bounds | Removed. A working fence stops old audio 80 ms after the echoed clock whether or not the gateway stalls, so the bound could only hide a missing fence |
| Lost silence needs a logged gap only from 2 s | Removed. RTP sequence numbers show every loss. With 60 ms again, `noisy-lines.toml` and `partial-partitions.toml` at 100 calls had no finding on SIP or Twilio |
| A parked action that a later call paid or refused need not be listed | Kept. The refusal must now be one that the caller spoke |
| A Twilio stream may close after 8 s of outage | Kept for the apology. An outage of workers, or a reset, no longer excuses that or a dropped call |

The independent check and those benchmarks found these faults of the platform:

- A caller approved, withdrew during an outage and lost the call. The log ended after the approval, so an operator
  could execute it without a review. Only a hang-up now counts as the end of what the caller said.
- No JSON export had late frames.
- No mix had a fault between 25 s and the 60 s for which a gateway keeps its frames. The first run of `prolonged`
  showed that 3 s without any controller dropped all 20 Twilio calls: each gateway took itself for cut off and answered 503.
  Redirecting again instead kept the calls, but closed their streams for nothing, so a gateway now also asks its peers
  whether they have a controller.
- Over Twilio, a gateway without the carrier dropped 36 and 38 calls of 60 in two runs of `partial-partitions.toml`.
  Its close never reached the carrier. With a REST redirect after 1.5 s, the next run dropped none.
- A change of owner cancelled "Could you say that again?", so late words were never requested. Repeating the prompt
  unconditionally kept a reply waiting for over 10 s under `stalls`; it now repeats only while the caller is silent.

## A falling target

A finished caller was replaced if its own slot was below the target, even while the total was far above it. Half
of the departures were thus replaced after the target had halved. Now the count decides. The load still falls only
as calls end, which takes minutes.
