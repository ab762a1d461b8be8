# A saturated disk dropped admitted calls, and a drain slowed them

**Found by** the project's benchmarks at 40,000 and 2,000 calls. These runs have 1,000 calls on four cores, one run a row. A preloaded library
put the three replicas' journal I/O and pack writes through one queue. The journals need about 39 MB/s, and the archive 12.

**Cause.** Admission cannot help once a disk becomes slower than the admitted calls need. And a backlog was uploaded at four to eight times the
usual rate whatever that cost; the rule that slowed it had been removed with its test.

**Fix.** While a quorum falls behind and is at its call limit, writers omit the agent's audio. A drain slows to 1.25 times the calls' rate while it delays syncs or
loads the event loop. The writer's limit on a strained group's growth is back too, with its test.

| Limit | Code | Dropped | p90 ms | Worst window, ms | Refused |
|---|---|---|---|---|---|
| 32 MB/s after admission, for 68 s | Before | 569 | Over 10% unanswered | | 1,342 |
| | After | 0 | 2,675 | 3,017 | 345 |
| 100 MB/s, after a 35 s archive outage | Before | 0 | 646 | 686 | 39 |
| | After | 0 | 638 | 668 | 24 |

An earlier run of the second row also dropped none, but was invalid, because its logs could not be read back through the limit.
`log-faults` at 70 MB/s dropped none. `starved-logs` with a `cpu_share` of 0.2 dropped none before or after, at a p90 of 635 ms.

## Slow replies
The second row was still slow. The first guess was that uploads resume whenever the journal catches up. That was the smaller cause.
The larger was the start: the omission began after about 5 s, and a disk that is then 90% busy needs 50 s to clear that backlog.
A replica now reports syncs that grow from one to the next, which a stall or a fixed latency does not cause.

500 calls, 16 MB/s for 130 s, three shared cores, one run a row:

| Code | Dropped | p90 ms | Worst window, ms | Median p90 of the last eight windows, ms |
|---|---|---|---|---|
| Before | 1 | 5,325 | 7,619 | 1,170 |
| Uploads back off and stop admission; an omission resumes sooner | 2 | 5,329 | 6,890 | 670 |
| That, and growing syncs start the omission | 0 | 1,305 | 1,512 | 674 |

An independent test, by a model, showed that this version blamed the calls for unrelated delays. Two short rises in latency omitted a minute of the agent's audio, and
three stalls stopped admission for 30 s. An omission now starts at 0.5 s and grows only if the audio's return slows replies at once. Admission stops only after three
attempts to upload have each saturated the disk within 3 s, with no saturation between them. The tests are
`agent_audio_is_logged_again_soon_after_each_short_rise_in_sync_latency` and `stalls_that_uploads_do_not_cause_do_not_stop_admission`.
That gave back part of the gain: one run of the table's case dropped none, at a p90 of 2,675 ms and a worst window of 5,329 ms.

The replica now counts the sync in flight as the third of the growing ones, instead of waiting for its end. In virtual time, with 21 kB/s offered, the most frames
that were pending fell from 45 to 34 at 13 kB/s, from 37 to 29 at 15, and from 30 to 23 at 17. That was not measured on real disks.
No rule can remove the delay: a frame is acknowledged only after its sync, and a disk shows its new limit only by a sync that is already late.

**Open.** Replies are late until the backlog of the first second has cleared, and at each attempt to upload. Nothing was measured at 40,000 calls.

**Cost.** Recordings lack the agent's channel until a minute after the saturation. A loaded replica's backlog shrinks more slowly, and uploads and
admission resume up to 50 s after the disk has recovered.

**Tests.** `saturated_disks_keep_their_bandwidth_for_the_entries`, `backlog_is_uploaded_more_slowly_while_it_delays_syncs`,
`backlog_uses_spare_cpu_and_does_not_lower_the_call_limit`, `group_near_saturation_admits_calls_only_at_their_replacement_rate`,
`uploads_that_saturate_the_disk_are_suspended_and_new_calls_are_refused`, `end_of_the_omission_does_not_slow_calls_on_disks_that_are_still_saturated`,
`fixed_sync_latency_and_stalls_omit_no_agent_audio_of_many_calls`, `admitted_calls_are_not_slowed_by_saturated_disks`,
`known_issue_admitted_calls_are_not_slowed_by_disks_that_barely_hold_their_entries`.
