# The call log's protocol

## Problem
Up to 40,000 short logs need quorum durability, a change of writer within a few hundred milliseconds,
and recovery from a disk that is empty or silently old. The starting design was a writer-driven quorum
with incarnations. These are the points where the implementation departs from it or had to decide.

## Decisions
| Question | Chosen | Not built, and why |
|---|---|---|
| Terms in the log | One `last_term` for each log, changed in the same journal entry as the whole adopted log. Replicas copy from their own committed index | A term on each entry and a term-start record. It needs a divergence search, and copying must then keep the old terms |
| Who repairs a lagging replica | The replica, from its peers, buffering the runs that arrive meanwhile | The writer. It would have to keep or fetch committed data, and catch-up, recovery and takeover repair would be three code paths instead of one |
| First round of a takeover | A read-only probe | Fencing at once. A stale resume or a false orphan report could then raise the term on one replica and evict the owner |
| Acknowledgements | One per batch, listing the rejected runs; a call that stalls for a tick is resent | Streaming state for each call and replica |
| A delayed first append of an archived call | The call's origin names each replica's count of archived calls; the replica creates the call only if it still remembers all that it dropped since | A manifest lookup at every open, which puts the object store on the admission path |

## What went wrong
- **Two live processes in one slot.** Writers relay incarnation ids, so a replaced process that was
  only cut off learned its successor's id, its set matched again and its old votes counted. Found by
  reading the code. A replica that learns of another id of its own slot now starts a new incarnation.
- **Overload became a collapse.** With all three disks slow, every link overflowed its buffer and
  was served by retransmissions and catch-up. The writer now holds entries back unless two replicas
  have room. That fix had its own bug: held entries of released calls all went into one batch, and a
  starved 10,000-call run produced a 72 MB message.
- **A short read lost words.** With the archive down, a takeover's frame read returned only what was
  in memory. The cluster simulation caught it as `words_lost`. The read now waits.
- **Reading the open turn from the archive was guessed to be off the critical path.** The controller
  acknowledges nothing until the call is restored, and the reads added about 400 ms to the failover
  of 1,500 calls. Run headers now carry a committed replay start, and the frames after it come with
  the records.
- **Orphans.** With a 5 s timeout and each replica choosing an adopter, SIP calls that lost gateway
  and controller together waited 10.4 s and 91 of 101 were dropped. Watching the writer's connection
  (700 ms) and choosing the adopter by rendezvous hashing gave an outage of 956 ms at p99 and no drop
  (300 calls); the two changes were not measured apart. On a starved machine 700 ms then took 5,893
  calls from live controllers, so a writer whose connection is open gets three times as long.

## A group that falls behind
In a 40,000-call run on separate machines, one group on slow machines fell behind and collapsed: 47,000
fences, 2.8 million rejected runs, 2 GB fetched by each replica, 5,296 dropped calls and no refusal.
The cause in the log, from reading the code: a lagging replica rejects runs quickly, so it looked
healthy. Writers did not hold entries back and resent stalled calls to it, which started unthrottled
catch-up from its two overloaded peers. Now rejections mark a replica as lagging, nothing is resent
while a slow replica is about to complete the quorum, timeouts grow with the queue, catch-up slows
eightfold in a busy group, and a slow or busy group gets no new calls.

With 1,000 calls and the three replicas sharing one core with 60 busy loops for 20 s (one run each):

| | Dropped calls | Refused | Failed takeovers | Orphan reports | Bytes fetched |
|---|---|---|---|---|---|
| Before | 476 | 267 | 431 | 2,432 | 13 MB |
| After | 1 | 20 | 5 | 8 | 0.5 MB |

The second build is main a few minutes later, so it also has that period's changes to the client's
failover, and the gains were not measured apart. Neither run had an overflow or a retransmission, so
that path is covered only by a test in virtual time.

## Do the tests detect bugs?
Each bug was planted in a copy of the source and `cargo test -p kiln-log` was run (seeds 0 to 199).

| Planted bug | First failing seed | Caught by a directed test |
|---|---|---|
| Acknowledge before sync | 1 | yes |
| Read without fencing | 0 | no |
| Promise not written to disk | 15 | no |
| A restarted replica answers "absent" | 2 | yes |
| Calls replayed from disk are trusted | none | yes |
| A divergent log is relabelled with the new term | 130 | no |
| No incarnation sets | none | yes |
| Votes kept across connections | none | only by a test added afterwards |
| Recovery ignores the peers' promises | none | only by a test added afterwards |
| Recovery reads one peer | 29 | yes |
| No tombstone lookup | 0 | yes |
| A replaced process keeps its incarnation | 52 | no |
| Segments deleted before the checkpoint is synced | 77 | yes |

Random faults alone missed four of thirteen: they need a precise order of four or five events.

The code without planted bugs passed seeds 20,000 to 39,999. Earlier sweeps had failures of two kinds,
both errors in the test: it withheld archive responses from a live replica, and it damaged a second
disk while a replaced process with an old disk had not yet recovered.
