# Budgets, priority and shedding

**Problem.** Two failures had one cause: capacity was inferred from mean delays, and nothing acted once it was gone.
On [noisy machines](full-size.md), like controllers had limits from 17 to 2,462 and 61% of attempts were refused. And when a disk or a
controller slowed after admission, every queue was first in, first out, so all calls timed out together.

All runs are SIP on 3 or 4 shared cores, beside other programs' compilers. One run a row unless noted.

## Limits that pauses do not move

A pause of 100 ms dominates a mean that weights each pass by its length. It is one pass among hundreds, so the median ignores it.
The same holds for syncs. A limit also left out no fixed cost, so a node that lost calls got a lower limit and lost more.

| 1,200 calls, every core paused 15% of the time for 30-200 ms | Mean calls | Refused | Moves |
|---|---|---|---|
| Before, `--duration-scale 0.6` | 783 | 84% | 368 |
| Medians and fixed costs, the same run. Its ramp is faster than the rate limit | 1,172 | 13% | 0 |
| With windows and shedding too, `--duration-scale 0.9` | 1,200 | 0 | 0 |

A remembered cost per call, fitted by least squares, was not built: it lags a ramp, and the idle load gives the fixed cost directly.

## The log's window

The hard part is to tell a lack of bandwidth, which shedding cures, from latency, which it does not. With group commit, both look
like a few long round trips.

| Option | Result, with the disks at a quarter |
|---|---|
| The writer shrinks its window, and infers latency if the round trip does not follow | 1,165 of 1,200 dropped. Other writers' queues hid the response. One wrong verdict opened a window of 5 MB, which made all writers reach the same verdict |
| The replica fits `latency + bytes / bandwidth` to consecutive syncs, and writers aim at 100 ms beyond that (kept) | Capacity found after 2.1 s, at 310 calls of the 300 that fit. p90 700 ms |

In a model of three writers, syncs of a random 0-600 ms gave false shortages in over 40 of 300 writers. Requiring five rounds, none over 500 ms, left none.
Writers' shares differ by up to 30% in the first second, but their sum is right. On a disk with 30 ms of latency the model keeps only three quarters of what fits, because short syncs waste it.

Those calls were 30 s old. With calls of 90 s, p90 was 5-7 s and 27 to 41 were dropped. The first guess, that records counted as frames, was true but minor.
The second, spills, was wrong. Uploads pause on a slow disk, and after 12 s each replica saved all open turns at once, which stalled its journal for seconds.
Appends that no vote needs now add at most 80 ms to a sync: p90 876 ms, 3 dropped.

## Controllers without CPU

Each step was needed. 1,000 calls and a quarter of their CPU time:

| Step | Dropped | Cause of the rest |
|---|---|---|
| Capacity from CPU time and earlier cost | 912 of 1,200 | Clients moved calls between starved controllers |
| Calls no longer leave a late controller | 7, then 577 | Passes grew to over 500 ms, so controllers were `Down` in turn |
| A controller releases its excess if the others report room | 585 | That report was a pass old, and all three released to each other |
| It announces its starvation, which lengthens its peers' timeouts | 131 | Passes of 2 s |
| A pass handles clients' messages for at most 100 ms | 18 | Old calls waited 6 s behind the frames of shed ones |
| Those frames are set aside | 292 | The report on the others now waited in the same queue |
| The client, whose view is current, decides whether to move (kept) | 10 | See below |

With calls of 90 s, keeping 98% of the capacity left the queue standing for 7 s, and 88 were dropped. Keeping 90% and asking clients for batches of 20 ms, tried
only together, left 7. But p90 is 1,238 ms, and only about 72% of the calls that fit continue, against goals of 1,000 ms and 80%. At 330 calls, about half of a controller's
cost is fixed, so a quarter of its CPU does not cover even that at the usual pace. Larger controllers should do better, and were not measured.

Logging backlogs as fast as the loop allowed kept its passes at 100 ms and p90 at 1,167 ms. They now take only the budget's headroom.

## What the caller hears

The gateway cannot tell where a sentence ends, so it waits for 4.1 s of silence. A noise restarts that wait, and a caller who
gives up after 6 s then hangs up first. The controller could say that her turn was complete, but not what she says afterwards.

The source is not ended at the shedding, because her later frames reach the gateway and must be logged. They wait there instead.

## Not built

- Shedding for a gateway's CPU, or for a full disk.
- Uploads and the agent's audio still have their own rules for a slow disk (`upload_backoff.rs`, `drain_pace.rs`, `health.rs`). They could follow the window instead.

## Shedding against a zone's loss on starved controllers
With 900 SIP calls, one zone frozen and the surviving controllers held to 19% of a core, `4e9e2e43` kept all but one call, with a p90 of 3.7 s and dead air of 3 s
at the median. With shedding, 142 to 784 calls are shed in six runs, and the one that was timed had a p90 of 2.1 s. Shedding only above passes of 150 ms did not
help: 194 and 364 were shed, and `cpu-shortage` dropped 28 calls instead of 3. The controllers are short by a third there, so a threshold cannot tell this case from
a lasting shortage. Shedding first what costs callers nothing, such as guesses, might.
