# Limits and fallback for model servers

## Problem

A language model that answered 429 for 5 s cost two thirds of the calls their retries, while more calls were admitted. An agent had one endpoint, and no limit.

## Options

| Where the limit lives | Verdict |
|---|---|
| In the controllers, by endpoint | They would need each adapter's endpoints in the protocol, and a second queue beside the pool's |
| A shared counter | A round trip for each request, and a new dependency |
| **In each worker's `slot_count`** | Chosen. The queue, its priorities, hedging and admission already follow the slots, and the protocol is unchanged |

A fixed part for each worker strands slots. So a limit goes to few workers, eight slots each or three workers.

A failed endpoint is probed with a request of its own. A trial with a caller's request would need the endpoint to look healthy, and so admit calls.

## Measurements

A mock server with 12 slots and a first token after 400 ms, and 120 callers who redial every 2 s. One run of 90 s each, beside other runs on three cores.

| | Calls | 429s | p50, p90 ms |
|---|---|---|---|
| Unloaded | 16 | 0 | 812, 991 |
| `max_concurrency = 12`, 1.5 standard deviations free | 62 | 0 | 819, 1,111 |
| The same, 2 standard deviations | 57 | 0 | 828, 1,123 |
| The same for 150 s; beside it, 55 calls on a server without a limit | 58; 55 | 0 | 804, 1,074; 765, 972 |
| No `max_concurrency` | 102 | 218 | 1,439, 2,830 |
| The same, with `Retry-After: 1` | 98 | 204 | 2,596, 3,375 |

No turn went unanswered. The goal was a p90 within 10% of the unloaded one, and it is 10.5% above in the longer pair of runs.

## An unknown limit

Calls are admitted 10 to 20 s before their load appears, and an excess of under a half is not shed. So the first 429 came too late.

| Option | Verdict |
|---|---|
| Slow start from a few slots | A cold cluster would refuse about a quarter of a 30 s ramp at a server without any limit (counted) |
| One worker measures and the controllers pass the result on | A new message, and a burst as large as the whole limit from one process |
| Probe once calls overlap | In a larger cluster, the excess is admitted by then |
| A rise of latency as the sign of a queue | Hosted models vary by more than a short queue adds, and a wrong limit refuses calls. Not built, so such a server needs `max_concurrency` |
| **All workers probe at the same times of the wall clock** | Chosen. What each gets accepted adds up to the limit. The lowest of three rounds counts, because a worker may be alone in one |

The same mock, answering 429 with `Retry-After: 2`, for 110 s on shared cores. A run has about 350 turns, so its p90 varies by about 60 ms.

| Seeds 1; 2; 3 | Calls | p90 ms |
|---|---|---|
| No limit at the server | 60 | 940; 1,082; 936 |
| 12 slots, without probes | 95; 90 | 1,827; 1,382 |
| 12 slots, with probes | 59; 59; 58 | 980; 1,024; 1,075 |

Clocks that differ by over about 100 ms give uneven parts, and by more than a probe's duration too many slots. The 429s of calls then lower them as before.
