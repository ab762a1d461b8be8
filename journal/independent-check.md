# The independent check

## Problem

`kiln bench` and `kiln simulate` share their callers, their client library and their checker. A wrong
assumption in any of the three passes both. `tests/independent` was written from the docs and the
`.proto` files by a model that wrote none of Kiln and read its Rust source only to diagnose failures.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | Own ingest client for two thirds of the callers, Twilio for the rest | Ingest only: it would test the check's fence and failover, not Kiln's. All but the first fault below appeared only over Twilio |
| Partitions | A TCP proxy that names each peer from its `Hello`. At the heal it delivers the delayed bytes or resets the connections | Packet filters need root, which CI may lack |
| Arrival times | A lower bound from the event loop's last iterations | The time of the read: on a loaded machine it reports the check's own delay as stale audio |
| Proof that a check can fail | Mutations of the history that the same test run recorded | A synthetic history shows nothing about the real export format |

## Faults found in Kiln

| Fault | Evidence | Fix |
|---|---|---|
| The agent started in a pause after a number's first digit | 8 cases in 233 calls, as early as 655 ms. The benchmark's digit groups have 2 to 4 digits, so it never pauses there | Any incomplete run of digits waits 4.2 s |
| A gateway cut off from the cluster for 10 s ended all its Twilio calls | 11 of 11 calls, with the other nodes able to serve them | It closes its streams after 2 s, so the redirect reaches another gateway. The same schedule then dropped none |
| A redirect that the carrier had abandoned superseded the live leg | About 10 frames lost on a healthy gateway, in up to 10 calls of a run | First fix: ignore a request whose client has left. It missed requests that were waiting for a quorum. Second fix: cancel the adoption when the client leaves |
| A controller finished a pending takeover after its client had disconnected, and superseded the live leg | 12 to 25 frames lost; seed 210478 failed 4 of 5 runs | The takeover is dropped with its client. The same seed then passed 5 of 5 |
| The gateway's apology played over her speech | 9 calls in one run | It pauses for speech |
| A gateway that could receive but not send kept its calls in dead air | 2 turns unanswered in 8.7 s faults | Stalled calls also start the isolation probe |
| After that fix, the only surviving gateway took itself for cut off | It closed every stream, and 3 calls lost 108 frames each | A controller's answer to the probe counts too |
| A probe answer from just before all controllers failed made every gateway close its streams | 20 streams in one run | The mismatch must hold in two probes |

The third and fourth are one kind: a `Resume` without a leg carries no fencing token, so a delayed one always
wins. The fixes shorten the delay, but do not remove it. The complete fix is for the request to name the
leg that it replaces, and for the log to check that.

## Result on the final code

Commit `fe0fa7c`, with 60 callers: the last failing seed for 2 minutes, and new seeds of seven mixes for
3 minutes each. The eight runs had 1,377 faults, 1,275 calls, 4.0 million caller frames, 2.3 million
agent frames, 19,450 cancellations, 7,522 takeovers and 599 payouts. Outages dropped 111 calls.

Seven runs passed. `--faults long --seed 138332 --callers 60 --duration-s 180 --overload` had one
`frames_lost`, which is **not fixed**. After 21 s without a quorum a gateway had apologized and closed
the stream. The quorum returned during the redirect, and the new leg superseded the old gateway before
it logged its last 230 frames. The check was not changed to excuse this.

## Planted bugs

Four of `crates/kiln-sim/planted-bugs` were built into the binary and run with 50 callers for 2 to 3 minutes.

| Bug | Mix | Result |
|---|---|---|
| The term is in the idempotency key | `storage` | 12 `actions_duplicated`, and three other keys |
| The hold is timed by the controller's clock | `storage` | 2 `actions_uncommitted` |
| The client ignores a frame's stamp | `storage` | Missed. The `stalls` mix was added for this, and reports 7 `talk_overs` |
| A restarted replica answers "absent" | `storage` | Missed twice. The simulator finds it in 45 of 400 seeds, so rely on it for the log's rare interleavings |

## Mistakes in the check

A second model reviewed every correction but the first, which only made the check stricter.

- Any two overlapping faults excused a dropped call. That hid the cut-off gateway. Now only the loss of
  a quorum or of a whole role does.
- A repeated agent frame was an error. Controllers retransmit on purpose and the fence drops the copy,
  so the copy must now equal the frame that played.
- The last 25 frames of a call that the agent ended could be missing. The stream stays open until the
  close is durable, which took 5 s in an outage. The bound is now the agent's last frame.
- A killed gateway could lose 500 ms of frames. While its controller is also failing, it has up to 2 s
  in flight.
- SIGTERM reached a process milliseconds after its start, before it had a handler.
- Frames produced between two Twilio streams were charged to the earlier gateway. Now each written frame
  must be logged, and a stream may end early only in its gateway's fault or after the apology. That
  second rule found the last two faults.

## Wrong guesses

- Reply p90 was 1,020 to 1,040 ms without faults, with p50 at 665 ms. Machine load was the first
  suspect, but a run with no rewinds had the same figure. These callers pause for up to 3.6 s, and the
  documented policy gives slow callers a longer wait, which is the likely cause. So the check does not
  judge latency.
- The fourth fault looked like a `Detach` that was not sent. The two legs always began 200 and 100 ms
  before the recorded end of a partition, which pointed to the connection reset at the heal.
