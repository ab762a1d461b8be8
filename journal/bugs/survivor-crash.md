# A survivor's crash dropped its group's calls

**Found by** the project's `survivor-crash` workload. With a zone lost, killing a second replica dropped 986-991 of 1,000 calls, although its disk was intact.

**Cause.** A restarted replica could not tell an intact disk from an old one, so it needed both peers before it voted.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| Recover from the one peer and the call's writer | The replica and the absent peer may have granted a later term. An old disk hides that from both |
| While a peer is away, stop forming quorums with it, so that the other peer has every vote | Safe, but if that other peer then fails and the first returns, two healthy replicas cannot serve |
| Note the synced position in the machine's memory before each vote (chosen) | A disk's rollback does not change the note, and a reboot removes it |

A process whose journals match the note has its predecessor's votes and incarnation set, as a paused replica does. So it needs no witness.
A replacement on another machine has recovered from both peers, and either of them makes it distrust its calls. A clean stop removes the note
first, because a copy of that disk could otherwise resume with the witness while the original resumes with the other peer.

After a reboot no fix is possible without the second option's cost: the two replicas are in the same state as after a rollback that
has erased a quorum with the third. A reboot also usually outlasts the clients' timeout.
The second option needs no new message: the survivors could add an invented incarnation of the absent slot to their sets. It would drop the calls of
`calls_continue_when_a_paused_replica_returns_after_another_has_failed`, a likelier pair of faults, unless the archive arbitrated that return.

## Results
`survivor-crash` at 1,000 calls dropped none, in one run. 6,000 seeds of random faults with such restarts lost nothing. The model of the log has no
action for them. One seed first lost entries, because two simulated disks numbered their salts alike and one got the other's snapshot. Real salts are random.

**Cost.** One small write to `/dev/shm` for each sync, and a list of the open calls each second. Not measured alone.

**Tests.** `calls_continue_through_process_crashes_of_both_survivors`, `crashed_process_does_not_resume_with_an_old_damaged_or_empty_disk`,
`every_durable_entry_is_archived_when_replicas_resume_after_crashes`, `known_issue_calls_continue_after_a_survivors_machine_crashes`.
