# Violations under starvation

## Problem
A 100,000-call run that exhausted the CPU and then the disk reported 397,155 `frames_lost`, 407
`actions_uncommitted` and 21 `wrong_replies`. Its checker read each log 15 s after the load ended, finished or
not. The first two kinds had been reproduced as reads of unfinished logs, but not the third.

## Attempts
All ran on four cores. "Early checker" is a build that reads each log as soon as the load ends.

| Setup | Violations |
|---|---|
| 12,000 and 6,000 ingest calls; about half of the calls dropped | None |
| 8,000 calls, with 300 to 1,500 ms added to each sync | None |
| 12,000 calls, early checker | None, although 220 logs were unfinished |
| 3,000 and 5,000 calls, controllers paused during the first replies | 14 and 63 `actions_missing`: nobody was left to run them |
| 1,000 calls, early checker, 400 ms syncs, a 100 MB journal quota and an archive that refuses packs | 102,745 `frames_lost`, 186 `actions_uncommitted`, 187 `wrong_replies` |

The wrong guess was that a slow or paused writer withholds the committed count. It does not for long enough:
the record of a reply's first audio carries that count at once.

## Cause
A replica over its quota or backlog limit rejected a run before it applied the run's committed count. Entries
that it had accepted earlier were still synced and acknowledged, and their replies played, but readers saw only
a prefix until the replica had room again. In the last run each example was "belongs to no committed step". For
the history that was read, a second read 20 s later had all 571 acknowledged frames instead of 469, and the
step. So the reader was wrong, and nothing was lost. The original run's histories are gone, so its cause is
inferred from the same three kinds appearing together when the disk falls behind.

A full replica now still applies the count (484c320). The checker waits for each log's end, and otherwise marks
the run invalid.

## Carrier transports
| Setup | Result | Cause |
|---|---|---|
| SIP, 3,200 calls, generator 3 s late | 61 `words_lost`, 238 `talk_overs` | The gateway filled a sender's stall with silence, which split words. None in a repeat after d588ef0 |
| Twilio, 3,200 calls, generator 4 s late | 116 `stale_audio`, 49 `talk_overs` | [The measurement](../late-generator.md), as far as it was reproduced: TCP merges unread segments and keeps the last one's timestamp. The run is invalid |
| Twilio, 1,100 calls, all nodes on one core, generator on time | None | |
| Ingest, 1,700 calls, the same | None | |
| SIP, 1,200 calls, the same | 133,811 `frames_lost` in a valid run | Slow gateways were taken for failed ones, and adopted each other's calls 1,493 times. Each history that was read had a logged gap |

A gateway's timeout now follows its recent delays (aa3014c). On fae6e53, 1,500 calls with all nodes on one core
gave valid runs without violations over both SIP and Twilio. The faster code starved less than before: 0 and 48
calls dropped.
