# Requests to the models for each turn

## Problem

Models are the user's largest cost. In `peak`, a turn made 3.1 `reasoning` requests: 1.7 attempts, 0.3 steps for action results
and 1.1 hedges. The goal was 2.2, with p90 still at 640 ms.

p90 allows a tenth of the turns to be late. The turn policy needs over half of that, so the pipeline may miss about 4% of its deadlines.
Each kind of request is therefore judged by the points of late turns that it removes.

## Options

A Monte Carlo model of one turn with the reference profile, in which 8% of the attempts restart after a mishearing. A storm has 50%.
A reply is late after 640 ms.

| `reasoning` hedges | For each attempt | Late | Late in a storm |
|---|---|---|---|
| Before: two, at the 85th percentile and 1.5 medians before the deadline | 0.98 | 2.9% | 5.6% |
| One, at the 65th percentile before the deadline | 0.29 | 5.5% | 10.6% |
| At once, if most requests would be hedged then anyway | 0.31 | 4.9% | 8.1% |
| The same rule for `tts` | 0.31 | 4.7% | 7.5% |
| A second one for a late start on a final transcript | 0.38 | 4.4% | 6.2% |
| None in any stage, with 6% restarts | 0.02 | 7.9% | |

A hedge removes about 5 points of late turns for each request. One after a fixed time since the start is worse at every cost:
0.33 hedges leave 4.9% late, where 0.29 by the deadline leave 4.8%. Half of a latency's variance is the input's, so a hedge mostly
repairs stalls and slow workers.

| Rejected | Why |
|---|---|
| No hedge if 97% of requests meet the deadline | It saves 0.05 hedges and loses 0.55 points, because the few that are still waiting have stalled. Such a request waits for the 85th percentile |
| No guess before the score | It saves about 0.5 requests, and loses 4 points and 90 ms of the median. Late starts then need 0.45 more hedges |
| No guess on a partial that arrives just before the score | The requests that it saves are needed again as hedges |
| Let a guess finish after a low score | It would save about 0.07 requests for a quarter more slot time (estimated) |
| No `tts` hedges | They remove 1.2 points for about 1% of that stage's slot time |

On a cluster of 2,000 calls, the second hedge and a quantile of 0.7 took the storm's p90 from 716 to 701 ms, one run each. It had been 660 ms with
up to two hedges for every request and the earlier dialogue, and was 695 ms with that dialogue and the first cut of this rule. The confirmations
raised `tts` from 74 to 84% busy there.

So guesses stayed as they were. The last section has the measured curve. Hedges for each turn fell from 1.10 to 0.28 for `reasoning`,
0.30 to 0.20 for `tts` and 0.30 to 0.07 for `turn_detector`, before the second hedge. The dialogue's confirmations, which have few pauses,
then lowered the other `reasoning` requests from 2.0 to 1.8. Without them the goal would be missed by about 0.1 to 0.2.

## A pool that loses a third of its slots

The plan was to let committed turns displace guesses and hedges. With one zone's workers paused for 30 s (1,000 calls, `tts` 70% busy before):

| Setting | p90 ms in the fault | Stutter | `tts` ms a turn |
|---|---|---|---|
| Default | 1,306 | 42% | 2,129 |
| `synthesis = "after_commit"`, and no hedges above 85% | 1,375 | 38% | 2,107 |
| `deferral_utilization = 0.97` (the generator was late) | 1,294 | 62% | 2,126 |

The existing rules already remove nearly all such work: what remains is 1% of the slot time. Committed replies alone need 105% of the
remaining slots, and 120% with the confirmations. Serving first clauses first would only turn late replies into stutter, so it was not
built. `silent-zone-loss` on SIP had a p90 of 2,138 ms in the fault. A p90 of 1 s needs `tts` under two thirds busy, or fewer calls.
[It was built later](pool-shortage.md), and does trade late replies for pauses.

## The held yes

Holding a yes added a step without words to 0.16 of the turns, and `reasoning` requests rose to 2.36.

| Change | Requests a turn | Kept |
|---|---|---|
| The worker plans a wordless next step with the yes. The call uses it only if the input equals the expected one | About 0.12 fewer (counted), and the answer comes 130 ms sooner | Yes |
| A guess finishes after a low score, unless the confidence is under 0.03 | 0.03 fewer in the storm, for 2% more slot time | Yes |
| Both, on `peak` in virtual time | 2.36 to 2.20 | |
| The same for a next step with words | 0.04 fewer | No: a model would have to generate them |

## Requests for each turn, as published in `ad5ab7df`

On `peak`, in virtual time:

| Stage | Requests a turn | Duplicates among them | Slot ms | Busy |
|---|---|---|---|---|
| `reasoning` | 2.20 | 0.43 | 426 | 56% |
| `tts` | 2.09 | 0.19 | 1,809 | 71% |

The words that callers hear alone keep `tts` 58% busy, so a zone's loss leaves it short.

![p90 latency against the requests and slot time of reasoning, for several values of hedge_quantile](../docs/images/model-requests.svg)

Each point is one run of `kiln bench --workload peak --calls 2000 --set controller.scheduler.hedge_quantile=Q` on three shared cores, so p90 varies
by about 10 ms. The runs other than 0.65 and the default used `--duration-scale 0.7`. They predate the present dialogue. Only the default's has the second hedge, and that of 0.85 admitted fewer calls. `speculation = "off"` gives 2.30 requests and 750 ms,
because late starts need more hedges. `benches/plot_model_requests.py` draws the plot from `benches/model-requests.csv`.
