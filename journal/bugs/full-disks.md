# Nearly full disks dropped every call in an archive outage

**Found by** the project's `full-disks` workload, which leaves 400 MiB for 70 s of 500 calls.

**Cause.** The calls needed about 450 MB, a third of it for the agent's audio. A reserve of 128 MiB and the unwritten rest of the last segment were not used.

| Step, one run each | Dropped | Acknowledgement p99 in the fault, ms |
|---|---|---|
| Before | 482 | Stalled after about 50 s |
| Writers omit the agent's audio once the space would not last five minutes | 0 | 8,421 |
| The reserve is an eighth, from 64 MiB, and the last segment is used | 0 | 83 |

**Cost.** Those recordings lack the agent's channel for that time. Its words stay in the records, and `log_omitted_agent_frames_total` counts the frames.

**Open.** If the callers' audio alone exceeds the free space, as with 1,000 calls here, it cannot be acknowledged and the calls drop. Admission prevents that only
if the space was not taken away afterwards. No fix is possible: with the archive down and the disks full, nothing durable can take a frame, and a call
that continued without its log would break the promises about frames and actions.

**Tests.** `last_disk_space_of_an_archive_outage_is_kept_for_the_entries`, `appends_use_all_of_a_small_file_system_but_the_reserve`,
`known_issue_admitted_calls_continue_once_the_journals_are_full`.
