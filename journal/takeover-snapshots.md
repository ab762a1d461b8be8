# Snapshots for takeovers

## Problem

A takeover read and replayed all of a call's records, about 220 kB after 12 minutes. A lost zone of 14,000 such calls would have sent 3 GB
to the surviving controllers, and taken each about a second of CPU (counted from [the log's cost](log-cost.md#takeovers-of-long-calls)).

## Options

| Option | Verdict |
|---|---|
| Replicas strip superseded agent states | Saves three fifths of the bytes, but few of the allocations, and stays linear |
| Replay only the last turns, with a record of the few sums over earlier ones | Correct only while that list is complete, and nothing would show a missing one |
| Serialize the live call | It also holds requests, timers and knowledge that the log lacks |
| Serialize a second call that gets only the records | Chosen. It is what a new owner would build, by construction |

A snapshot has no stable format. Its `format` is a hash of the sources that define it, a read names the reader's, and a replica uses only a snapshot
that matches. So an upgrade needs no migration: its takeovers read all records, at the pace of a drain.

No snapshot is taken while an action, a consent or a filler is open, because their state has times on one process's clock. A withdrawn approval stays open
for the rest of its call, whose takeover then grows with the time since. Records about sources are listed, not repeated.

## Checks

- Each takeover in `kiln-call`'s tests is repeated with a snapshot at each of its last 20 records, and must give an equal call.
- A debug assertion finds a field that a record changes and a snapshot lacks.
- The simulator takes snapshots 12 times as often, and about three quarters of its seeds read one.

## Results

One run each, over SIP on a busy machine.

| | Records of a call | Records read |
|---|---|---|
| Calls of up to a minute, 518 takeovers | 48 | 25 |
| Calls of 12 minutes, 55 takeovers | 586 | 29 |

The second run's new legs took 656 ms at p99, as those of young calls do.

In a storm of about 850 takeovers and 1,424 changes of gateway, the two surviving controllers used 0.4 s of additional CPU in all. That profile is flat:
`memmove` 9%, the allocator 9% and nothing else above 4%. At full size, page faults took 12% of a core. One cause is the index of logged audio, which grows by
800 bytes a second for 65 s while a lost gateway may return.
