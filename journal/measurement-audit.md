# Audit of the measurement

**Problem.** The models, callers, checker and platform were written together, so a figure could be
right by their shared assumptions and wrong by the definitions. A reader who wrote none of them compared
each with the definitions, and then with the specifications of the systems that Kiln talks to.

## What the platform can know

No platform crate depends on the script's codec or on the models, and no response carries a latency draw.

**One leak.** The turn policy estimated a caller's pauses from her speech rate. That is not a permitted
input, and a simulated word has a constant length for each caller type, so two words revealed the type and
its pause distribution. It was removed in 9f373ca. Earlier cut-off figures are void.

**One advantage.** The policy's word list is general: 47 of its 119 words occur in the phrase bank's free
speech. But two rules look at the words *before* the last one (a bare noun phrase, one word into a clause).
They match 50 of the bank's 359 gaps inside sentences and none of its 72 sentence ends, whereas real
callers do answer "the bathroom" or "I know". The weights were also chosen on this bank's pause counts.
Without the two rules, cut-offs rise from 0.43% to 0.49% at the same latency (`measure_policy`, 61,254 turns,
one seed). They use only function words, so they stay, but expect less of that gain on real speech.

## Stages and callers

The stages' tests draw each latency through the worker and check its percentiles, the share of variance
that a hedge repeats, stalls, missing finals and slow spells. The callers' tests do the same for scores,
pauses, turn lengths and line loss. They pass, and the code matches the definitions, except:

| Finding | Effect | Outcome |
|---|---|---|
| Short sentences paused at about 0.06 for each gap, not `pause_probability` | Fewer cut-offs | Fixed |
| An agent start in the first 120 ms of her speech was in no figure | About 0.03% of turns | Reported as `overlap_rate` |
| Nothing failed if replies averaged under 14 words | None | Now a progress failure |
| A payout request is drawn up to 40 s before the run's end, not up to the end | Fewer approvals in the last seconds of a full run | Kept: the approval must precede the end |
| 32% to 34% of pauses are between sentences, for "about 35%" | More cut-offs | Kept |
| A pause is judged up to one frame late | More cut-offs | Kept |
| `reasoning` sends two messages, and `tts` joins chunks | Less CPU than one message for each word or chunk; never earlier | Kept |
| After 20 s of speech, or a hang-up, the controller pads the models' 200 ms of context | Up to 100 ms earlier, in those turns only | Kept |

A reply is all the segments of one turn, without fixed prompts. Callers hear 15.9 words in a complete
reply; the log has 15.3 to 15.4 for each committed turn. `tts` is 70% busy, against the estimate of 68%.
A single segment is shorter: a tool turn is an acknowledgement and a result.

## The checker's earlier relaxations

| Relaxation | Verdict |
|---|---|
| A takeover is timed from `EpochRaised` | Too weak: that is later than the true time. `TermStarted` echoes the resume's clock and now counts, unless it only repeats the last logged clock |
| Five frames after the agent's hang-up are exempt | Wrong both ways. It excused 100 ms of delivered frames, and accused a slow network. Now judged by the close's time and the leg's measured delay |
| Other agents' tools are skipped | Sound. The Kinross agent has none, and every ledger entry must still match a committed action |
| A gateway fault exempts every call | Too weak: any gap within a leg passed. Now the call must have lost its leg |

With the stricter rules, `gateway-faults` at 300 calls had no violation over SIP or Twilio, nor had 600
simulation seeds.

One false `words_lost` came from a truncated word whose frames extended back over an equal word before a
gap. A committed word now matches the spoken word that it overlaps most. Another was real: the call dropped
"right", in the middle of a sentence, as a backchannel.

## A saturated network

5,000 Twilio calls, with up to 1 s between carrier and gateway, gave three kinds of violation.

| Symptom | Cause | Fix |
|---|---|---|
| 10 to 18 frames lost at the agent's hang-up | Checker: the five-frame rule | Above |
| 109 to 268 frames lost at her hang-up | Probably the generator: it counted a written frame as delivered, and closed sockets with a send queue. The gateway could also drop unread frames after a failed write | The generator reports unacknowledged frames; the gateway reads to the end |
| `talk_overs` | Checker: it used her send time, not the arrival at ingest, and took a network stall for a new start | It uses the gateway's logged clock and playout position |
| `stale_audio` | Checker: audio held by the network was not reported apart | The same |

A fixed allowance for delay would have hidden real faults, so each exemption needs evidence in the log.
That evidence is the gateway's own, and costs 2 bytes for each frame. The rules have boundary tests, but
the saturated run was not repeated with them.

## Payouts in short runs

98% of approved payouts must be paid. At `--duration-scale 0.5` the opening turns take most of the run,
so approvals crowd into its last seconds. All runs are `peak` at 1,000 calls; rows are cumulative.

| Change | Seeds | Paid | Counting unfinished approvals too |
|---|---|---|---|
| None | 1 | | 312 of 329, 94.8% |
| A "yes" followed at once by a hang-up is committed | 2 | | 616 of 640, 96.3% |
| An approval counts once its turn is spoken; a new approval needs no second lookup | 3 | 931 of 951, 97.9% | 96.4% |
| The acknowledgement in the hold has 2 words, not 5 | 3 | 944 of 950, 99.4% | 98.0% |

The third row changes the count, not the system: a caller whose call ends in the middle of "yes go ahead",
or before her self-correction, has not finished approving. She is reported as `unfinished`. The last row
depends on the callers' model, in which she interrupts at a uniform point of the reply's *audio* and never
in its silence. Real callers would gain less. Letting other words pass the hold was rejected, because they
may be an objection. So was keeping callers on the line after the last phase, which the workload forbids.

## Other systems

| Source | Mismatch | Outcome |
|---|---|---|
| Twilio's request validator | Twilio signs the URL with or without its port | Fixed |
| Twilio Media Streams | `stop` is taken for a hang-up, but an update of the call also ends a stream | Open: it releases a held payout |
| RFC 5621 | Multipart bodies got 415 | Fixed |
| RFC 4568 | Key indexes and all session parameters got 488 | `WSH` is accepted; key indexes are not |
| RFC 3261, RFC 3550 | No strict routing; no reception statistics | Documented |
| Idempotency keys | Any JSON 400 or 404 meant "not paid", also a proxy's after an attempt that had paid | Fixed |
| S3 | Nothing verified that the server honours `If-None-Match`; the need for `s3:ListBucket` was not stated | Fixed |

File and directory syncs, renames, retries after a full disk, `object_store`'s conditional writes, session
timers, telephone events and SRTP rollover had no mismatch. The `object_store` and SRTP points were read
against the libraries' source; several RFC rules were checked only against quoted excerpts or from memory.
