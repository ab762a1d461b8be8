# A loss at the end of two journals was not reported

**Found by** the project's own analysis. If two replicas lose the same last entries, nothing in their journals refers to them.

**Fix.** The [crash record](survivor-crash.md) has each call's committed count, at most a second old. A replica whose journal does not match it
expects that many entries from its recovery, and reports `data_damaged` otherwise.

**Open.** After a reboot of both machines, the disks are exactly those of an earlier power loss, so no replica can detect it. A call that has
vanished from every journal is not reported either.

No fix is possible for the case in the test. The third replica and the archive receive nothing after some time, both other disks return to that time, and
every process and its memory is lost. Each byte that remains is then the same as after a power loss at that time, which must not be reported as damage.

**Tests.** `entries_lost_from_the_ends_of_two_journals_are_reported`, and the same name with `known_issue_` and `_after_a_reboot`.
