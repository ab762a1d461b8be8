# Taking reports while the claims system is down

## Problem

Admission followed the claims system's concurrency limit, so a slow system refused calls. A caller whose lookup failed heard fillers until she was transferred.
Every closed call with an unsent note stayed open for an hour, and its note then needed an operator.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who ends a lookup? | A new action status; the tool | The tool, as `REJECTED`: a read has no unknown outcome, and logs keep their format. It starts no request after 4 s, because in a FIFO queue with one deadline every permit would go to a lookup that is about to fail |
| When is a report filed? | At the call's end; at once | At once. A call can last many minutes after the recovery |
| Who repeats it? | Only the executor; only the call; both | The call, until it has ended and the action is 5 minutes old. That spreads a short outage's backlog over all controllers. The executor has 64 threads, about 90 requests a second at the stand-in's mean latency (an estimate), and bounds the open calls in a long outage |
| Does the executor store a release? | Yes, as for a payout; no | No. The call has already sent the request with its key. A release for each probe would add thousands of entries in a day |
| A claim that is being opened | Abandon it; keep it | Keep it, because its policy was checked and she confirmed it. A report is filed too, in case the claim turns out to exist |

## Results

`kiln bench --workload workloads/claims-outage.toml`, on two cores of a shared machine. The delays come from polling the stand-in's ledger.

| Seed | Calls | Refused | Dropped | Reports, each filed once | Filed after the recovery | Of those, within 60 s |
|---|---|---|---|---|---|---|
| 9101 | 300 | 0 | 0 | 313 | Not measured | |
| 9202 | 200 | 0 | 0 | 238 | 200 | 197 |
| 9303, with `action_deferral_ms = 20000` | 200 | 0 | 0 | 221 | 190 | 188 |
| 9404, invalid because tests shared its cores | 200 | 81, for CPU, the log and the model pools | 0 | 231 | 203 | 203 |

The median is 10 s. The last two columns include reports that were taken after the recovery, because a call stays unchecked until her next request.
That may explain the five late ones, but the ledger does not show when a report was taken.
