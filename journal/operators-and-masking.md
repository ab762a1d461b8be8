# Operators, masking and the webhook

## Problem
One shared token could execute payouts under any name. Nobody could tell who had listened to a call, card
numbers were readable by everyone, and a transferred caller arrived without a record.

## Where operators are stored
| Option | Result |
|---|---|
| The cluster file | Not built: a revocation would need the file copied to every host |
| One archive read for each request | Not built: an archive outage would lock operators out of the Overview, and wrong tokens would cost requests |
| Immutable documents named by the token's hash, listed once a second (chosen) | One request a second for any number of operators |

The call page used to fetch the recording when it opened. It now waits for "Listen", or every view would
count as listening.

## What is masked
A checksum alone was rejected: one misheard digit defeats it, and account numbers have none. The caller's
words form one sequence across turns, and any number of six digits is secret unless its context or a label
explains it. Other text is then searched for those secrets. The mask walks the JSON response, so a new
field is masked by default. Raw records are withheld instead, because they hold one word in each field.
Whole utterances are silenced, since a recognizer's word times may be wrong. Recall on real speech is
unmeasured.

## Delivery at least once
| Option | Result |
|---|---|
| The controller sends at the transfer | Not built. It would be about 6 s earlier, but retries would keep a closed call alive |
| A receipt in the archive for each call | Not built: calculated at 270 more writes a second at full load, a quarter of the total |
| A queue in the search index, and a watermark in the archive (chosen) | One write in five minutes. A lost index repeats the calls since the watermark |

The transcript in an event is estimated from the records. Reading the playout positions would read every
call's audio, a calculated 490 MB/s at full load.

## Wrong guess
We expected the controllers' `calls_refused` to count callers. In a 10-call overload it matched the
benchmark's 83 refusals over `ingest` and Twilio, and was 249 over SIP: after a 503 the carrier tries each
of the three gateways. One controller now counts the hashes of the refused callers.

## The Overview against the benchmark
One run of `overload` at 100 calls for each transport, with a debug build on a busy machine. The benchmark
marked the Twilio run invalid. Cells are Overview / report. The Overview's latencies are the medians of its
10 s windows after warm-up.

| Transport | Refusals | Mean active calls | p50 ms | p90 ms |
|---|---|---|---|---|
| `ingest` | 2,571 / 2,571 | 104.1 / 104.1 | 521 / 516 | 670 / 711 |
| SIP | 2,583 / 2,582 | 104.0 / 104.0 | 528 / 528 | 649 / 708 |
| Twilio | 2,578 / 2,578 | 104.4 / 104.4 | 525 / 528 | 693 / 761 |

The p90 is 6-9% low and turns are 9% high. The likely cause is that a controller cannot know what the caller
meant: it counts an early start as a further, quick turn. Aborts are about half of the report's, because the
Overview counts attempts and the report counts requests to workers.
