# Reloads that stalled or looped

**Found by** an independent test of the operator's tools, by a model. No call was harmed in the first two.

| Change | Cause | Fix |
|---|---|---|
| `log_groups` from `[0, 1]` to `[0, 2]` waited 120 s | The new replica needs the port of the draining one | It is refused at once |
| A removed host restarted its replaced replica for ever | The exit of a retired replica counted as a failed drain | A removed replica that is retired exits with 0 |
| A certificate that is renewed after its expiry | Workers restart first, and cannot join controllers with the old one | Nodes with an expired certificate restart together |
| A valid authority that is replaced in one step | The same | It is refused at once |

**Test.** `reload_waits_for_added_nodes_and_refuses_to_move_a_log_replica_onto_another`, `removed_log_replica_that_is_retired_counts_as_drained` and `certificates::`.
