# Two fence ages

## Problem

At 40,000 calls on ordinary virtual machines, 20% of replies stuttered and calls changed controller 23,686 times in 90 s.
Audio was sent 40 ms ahead, played only within 80 ms of its stamp, and a controller was `Down` after 160 ms.
On one machine, `paused-controllers` (30-200 ms, for 3% of the time) made 64% of replies stutter.

A longer fence alone removes that, but breaks the promise that cancelled audio stops within 100 ms.

## Design

[The protocol](../docs/protocols.md#the-playout-fence) has the rules. The first plan had three more mechanisms.

| Planned | Built | Why |
|---|---|---|
| A stamp for each call, renewed with its audio | One for each connection, in every batch | With audio in batches, a call's stamp would be 200 ms old whenever the short fence began to apply. The connection's order already puts each `Pause` before any later stamp |
| The client sends its flags, the controller the last frame that it has judged, and a flagged frame permits a cancellation | The controller revokes the long fence at a sound's onset, and the client confirms | The audio stops at the same time, but safety no longer depends on thresholds. The confirmation arrives long before her first word is recognized, so only keys and failures wait: 2 to 7 cancellations in 1,300 turns |
| A start always needs the short fence | A start has its own lower threshold, without the allowance for echo | If all controllers are 100 ms late, no reply would ever start. The model shows that the lower threshold suffices |
| A gap flags a frame | Only for a start | A controller stops no playing audio for a gap. With 0.1-0.4% loss, stutter was 1.6% with that flag and 0.5% without (one run each) |
| Audio that `tts` may yet turn out to have got wrong keeps the short fence | It is paused and confirmed like any other | Most replies start while their first clause is still streaming |

A late frame is now held, not dropped and sent again. A controller sends a speaking call 5 batches a second instead of 50 frames.

## Model check

`kiln-media-model` runs the real `PlayoutQueue` and `FenceTracker`, with its own code for the rest of the two processes. With 10 steps
(7.9 million states), no audio is stale, starts over speech, or outlasts its owner. Each simpler rule fails within 7 steps:

| Rule | Failure |
|---|---|
| Cancel without a confirmation | Stale audio |
| Time the stamp's expiry by the controller's clock | The record echoes a client clock from before the last frame |
| Accept a confirmation of any revocation | An earlier one's answer releases a later grant |
| Keep the long fence while input is unread, or flag nothing | Audio starts and continues over her speech |
| One threshold | Audio starts over speech that is as quiet as an echo |
| Replace an owner after 100 ms | Two gateways play |

## What went wrong

- **The model's first property checked only frames played after the cancellation was logged.** The second rule above passed it.
  The history checker compares with the record's clock, whenever the frame played, and now the model does too.
- **A `Pause` was lost.** When a copy became the feed, the paths dropped the playout route before the call handled that copy's frames.
  A cough in them paused the audio, with no route to send that on, and the former owner later played its queue over its successor.
  The simulator found it; the model has no copies. The suspension now precedes the other effects.
- **The client and the detector measured level differently.** The client took a frame's whole power, and the threshold came from bands that leave out
  hum and rumble. On `kitchen`'s lines 11-14% of replies stuttered. With one measure, a margin of 6 dB instead of 4, and the echo
  allowed for before it is confirmed, 0.9% do. Those three were not measured apart.
- **A step was logged before the cancellation that it followed,** once that could be pending, so a voided question played on.

## Results

`kiln bench --workload workloads/paused-controllers.toml --duration-scale 0.6` with 300 to 400 calls on four cores of a busy machine, and the log on `tmpfs`.
Seed 7301 preceded the change to the level's measure. No call moved, and there was no violation.

| Transport | Stutter, seeds 7301, 8403, 8404 (goal 0.5%) | Barge-in to silence at p90, ms (goal 50) | `kitchen`'s lines, seed 7303 (goal 2%) |
|---|---|---|---|
| Native | 0.23%, **0.60%**, 0.38% | 48.5, 47.9, 47.3 | 0.88% |
| SIP | **0.77%**, **0.65%**, 0.43% | **51.6**, 49.4, 49.6 | 0.95%, and one `wrong_replies` about an earlier claim |
| Twilio | **0.61%**, 0.32%, 0.16% | **53.8**, **50.5**, 49.6 | Not run |

From the controller's choice to stop until silence took at most 64 ms in those runs.

| Other runs, one each over SIP | Result |
|---|---|
| `paused-gateways` | No violation and no move; 65% stutter, because the whole process stops |
| `noisy-machines` | No violation and no move; 4.3% stutter |
| A silent zone, and all controllers 100 ms late for 12 s | No call dropped of 150, against 114-120 before; dead air 1.4 s at p50 |
| A silent zone, and controllers starved of CPU | 0 and 1 dropped of 900; dead air 2.8 and 1.9 s at p50 |
| `measure_frame_cost`, a speaking call | 89-121 ns a frame in nine of ten samples, against 119-148 with the short lead. It leaves out the host |

The two starved runs were before and after the rule that calls leave a controller under 250 ms late only for spare capacity. Both had 531 takeovers,
so one machine does not reproduce the cascade of moves of [the full-size run](full-size.md), and that rule's gain is unmeasured.
So is that of keeping a moved call on the fast path.

## What remains

- **A reply's first chunk.** Most replies start with 100 ms of audio, so a pause in the next 30 ms empties the queue. That is most of the remaining
  stutter. Waiting for a second chunk would add 30 ms to every such reply.
- **A gateway's lease is still 500 ms from an acknowledged frame.** With the log on a disk that others saturated, acknowledgements took 600 ms at p99,
  and 11-12% of replies stuttered on SIP and Twilio, against 0.9% for the native client, which has no lease.
- **A gateway that dies while the agent speaks is replaced after 550 ms, not 100.** A closed connection does not prove that it has stopped.
  After a silent loss of a zone, its calls become orphans 500 ms later than before.
- **A move still discards synthesized audio.** A frame's samples carry its epoch, a new owner needs a new epoch because the old one's position is
  unknown, and the same epoch may not repeat a frame.
