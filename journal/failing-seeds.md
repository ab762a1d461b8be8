# The seeds that still failed

**Problem.** 5 of 20,000 seeds failed, and 2% with `--shortages`. A fresh batch at `9dcffd4f` had 6 failures in its first 11,260 seeds.
Any change of behaviour changes every seed, so a fix is shown by a test, and not by its seed.

| Seed | Cause | Change |
|---|---|---|
| `--shortages` | A gateway's apology has no fence, and played until the carrier's packets were 230 ms late | It pauses at 20 ms. None of 600 seeds has `audio_disorder`. On a jittery line the apology pauses more often |
| `--shortages` 1366 | The end of a shedding reached a copy together with its start, so the copy took it for a transfer and closed | Only a source that serves the caller acts on it. From the trace; no test |
| 95005001 | The line closed inside a word, whose start was not kept for the late transcript | The close counts as a gap |
| 96009786 | A new owner's 2 s of silence, from before its move, was logged inside a word | Fillers that predate the log's last audio are dropped |
| 95017307 | An owner was replaced while its first audio waited 300 ms in the merger | That audio stops the timeout |
| 95006661 | The caller took the transfer after a cancellation that she had confirmed for a drop | The simulated caller expects it |
| `--stress-gateways` 7 | The checker missed a logged gap at the end of a call | It applies the rule for gaps within a call |
| `--stress-gateways` 97000860 | Caused by [the longer wait for a retired source](bugs/frames-lost-at-full-size.md): its silence made a gateway report that it heard no carrier | Retired sources count neither there nor as load |

## Open

After these changes, 3 of the first 13,437 seeds from 98000000 failed; the batch was stopped before its 20,000th. With `--stress-gateways`, 8 of 1,500 failed before the last two changes.

| Seeds | Cause |
|---|---|
| 95001964, 95002884, 96007100, and half of the failures of `--stress-gateways` | The merger estimates where a source's audio belongs from fillers, gaps and arrival times. After a takeover or a second move, the estimate can be wrong |
| 96004643, 97000031, 97000839 | A source that hears no carrier logs fillers inside a word or before a key, while a delayed copy has the audio |
| 96003037, 97001370 | A gateway that is cut off from the carrier plays into speech that it has not heard |
| 96004583, 96011259 | Eight requests for consent end in a transfer: for a caller who needs 8 s on a lossy line, and for one who always answers early |
| 98010363 | A gateway with one call needed 6.6 s to notice a cut from the carrier |
| 98011584 | Speech that began as a background sound became prominent inside a word, which was split between two utterances |
| 99102561, 99103234, of the 4,000 from 99100000 at `9e1fcc33` | The merger's estimates again: a frame is out of order after three changes of owner, and a late one has the wrong position |
| `--shortages` 7310015 at `78f9e407` | A shed call closed while a copy that was cut off still received it. That gateway then died, and no gap marks its last frames |
| `--stress-gateways` 92372 at `c29eb465` | "Are you still there?" played while only a starved copy heard the caller |

**Tried and removed.** Skipping a gap that is too short for the late audio fixed one of the two seeds that it was written for.

**What stands in the way.** Most failures with several gateway faults are new counterexamples to the merger's estimates. The carrier's RTP timestamp would position a frame exactly
wherever a re-INVITE keeps it, but a frame has no field for it.

## The last batch

At `8f023402`, 1 of 6,000 fresh seeds failed: 1,000 from 99200000 and 5,000 from 99220000. The goal of 20,000 was not run.
In 99221585 a zone froze near the end of a 4 s wait, the move did not complete in 1.6 s, and the caller hung up.
