# A lost call's release blocked its claim for good

**Found by** an independent test of the operator's tools, by a model. The backup had the release of a payout in flight, and no manifest.

**Cause.** Every resolution needed the call's log.

**Fix.** An execution names the lost call, and dismisses its release once the operator gives that id and `--verified-unapplied`. A second test showed that the empty tombstone of its erased audio must count as lost too.

**Cost.** None measured.

**Test.** `release_of_a_lost_call_is_dismissed_once_an_operator_has_verified_it`.
