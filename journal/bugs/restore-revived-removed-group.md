# After a restore, a drained log group counted as missing

**Found by** an independent test of the operator's tools, by a model. Listings exited 1 until `archive forget-group`.

**Cause.** The backup had its entries in `active/`.

**Fix.** A removed replica and `forget-group` record a safeguard, which deletes them again.

**Cost.** One file for each removed slot.

**Test.** `log_group_that_is_dropped_without_a_drain_is_reported`.
