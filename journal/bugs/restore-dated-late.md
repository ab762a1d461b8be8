# A host that noticed a restore late blocked newer payouts

**Found by** an independent test of the operator's tools, by a model.

**Cause.** Each host recorded the time at which it noticed.

**Fix.** A host adds no record if the archive has one that it has yet to copy.

**Cost.** None measured.

**Test.** `host_that_notices_a_restore_late_does_not_date_it_again`.
