# An execution ignored a redial whose manifest was damaged or missing

**Found by** an independent test of the operator's tools, by a model. The caller had objected in it, and `--execute` paid without a review.

**Cause.** Related calls are found by index terms, and an unreadable manifest has none. An indexed call that no longer existed was skipped. A new index listed manifests, so it never saw a deleted one.

**Fix.** A call that cannot be indexed counts as anyone's, and a missing related call as damage. An execution also reads the change lists back to the action. Erasing such a call leaves a safeguard, so earlier actions then need `--verified-unapplied`.

**Cost.** One unreadable manifest stops the execution of every earlier parked action until it is restored or erased. A new index reads those change lists once.

**Test.** `damaged_or_missing_redial_stops_an_execution_whatever_the_index_knows` and `damaged_call_of_an_earlier_day_stops_no_execution`.
