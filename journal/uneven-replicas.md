# A slow or returning replica

## Problem
In a run of 40,000 calls with zone 0 frozen for 25 s, replicas came to hold 2-6 GB of journal, and for over 200 s afterwards
most reads of two groups failed with "no reachable quorum".

The first guess was the returning zone's catch-up. The status samples refute it: **5 s before the fault**, those two groups already
held 2.1 GB, and the others 0.5 to 1.0. In each, one replica had uploaded under half of its share (1.6 million frames against 3.4 and 3.7).

| Step | Mechanism |
|---|---|
| A replica on a slow machine is busy | Its peers then wait 40 part intervals before they upload its calls, and for ever while it makes any progress |
| Its third of the calls keeps every segment in use | All three journals grow, and the frames leave memory |
| A read fetches the call from all three replicas | Each reads about 12 scattered runs for each second of audio, on the thread that also loads the uploads' backlog |
| 64 such loads queue, and further requests are dropped | A reader gives up after 2 s, but its load stays queued. Nearly every load completes for a reader that has left |
| The frozen zone returns | It ranks first for a third of the calls, which it lacks, so the peers stop uploading them. Its fetches time out like the readers'. It also reported 7,000 to 12,000 false orphans |

## Changes
| Change | Before | After |
|---|---|---|
| A replica whose upload lag grows, and is over twice a peer's, yields its share for a minute. Peak journal in 60 s with a busy replica at 40% of the needed rate, in virtual time; usually 0.72 MB | 9.4 MB, growing | 1.6 MB |
| A replica that was away, or copies over an eighth of its calls, uploads nothing and reports no orphan. False reports in the first second, of 24 calls | 32 | 0 |
| A reader asks a quorum for the log's version, and one replica for the entries. It waits while that replica answers pings. Fetches queue, two at a time, behind takeovers and uploads | Below | Below |

`log_benchmark --calls 2000 --groups 1 --writers 3 --part-interval-ms 100000 --readers 200 --read-at-s 40 --duration-s 55`, so that 30 to 55 s of each
call are on disk. One run each, on three cores of a busy machine:

| | Reads that succeeded | Failed | A record's acknowledgement meanwhile, p99 in each 5 s |
|---|---|---|---|
| Before | 30 | 1,376 | 73, 111, 72 ms |
| After | 467 | 0 | 102, 18, 40 ms |

A first version compared a replica's lag with that of a peer that had no calls of its own, and so moved a lone call's backlog from replica to replica.

## The second run: the yield was too coarse
With those changes, four of six groups were well: a returned replica had caught up within 10 s. In the other two, one machine again uploaded only 13% of its group's frames, and yielded.
Its whole share went to one peer, which could upload 60%, and the loss of the zone gave that peer everything. Its backlog left memory, where a replica is slower still: a call without a part for 10 s cost a
lookup of its manifest, on the threads that append to sequences. The returned replica could copy only 8 MB/s of it, and each retransmission made it copy without a limit. Those groups had 6 GB of journal and 36 of 43 dropped calls were in one of them.

| Change | Its effect |
|---|---|
| A call's order of uploaders is any of the six permutations | The survivors of a zone upload half each, not two thirds and one third |
| A share in eighths, moved towards equal lags, replaces the yield for a minute | The slow replica's capacity is used. A minute's yield also let a quick replica leave its calls to the slow one |
| A call that is committing entries needs no lookup | Under one lookup a call instead of five, in the test below |
| Every replica keeps 24 s in memory while the archive works, and one that is behind uploads the calls that it has if its peers lag | Not measured by themselves |
| Such a replica copies without a limit only if a peer is unhealthy. Pack threads have niceness 5 | Not measured |

`group_with_little_upload_capacity_recovers_from_the_loss_of_a_zone` has those capacities, in virtual time. The peak journal as a multiple of its usual size:

| | With the slow replica | In the fault | In each 30 s afterwards |
|---|---|---|---|
| Yield for a minute (24 calls, one seed) | 6.6 | 16 | 21, 21, 18, 25 |
| Shares (96 calls, six seeds) | 2.2-4.6 | 8-10 | 11-17, 8-26, 2-11, 1.6-2.7 |

Halving the share at every large lag, and raising it only at a peer's double lag, moved more calls in flight and so uploaded them twice: the third 30 s were at 9-17.

**Not solved:** a replica still cannot vote on a call before it has all of its unarchived frames. Voting with a hole that both peers vouch for would make its return independent of the archive,
but changes recovery, checkpoints and the journal's format.

## Takeovers
A replica granted 7,000 fences in the first 11 s of that fault, and 26,000 in all, because calls moved several times.
That is not the replicas' limit: in `log_benchmark --calls 9000 --groups 1 --writers 3 --kill-zone-at-s 15`, with every node on the same three cores,
one group completed 3,000 takeovers in 147 ms. At 26,000 takeovers each of six groups has 4,300, so nothing was changed for them, except that a replica
that is behind no longer copies a moved call ahead of its throttle.
