# The agent can start in a pause after a complete clause (open)

**Found by** `kiln bench`, as cut-offs and early starts.

**Cause.** For its first 700 ms, such a pause has the same audio, words and score as the end of a turn. In the reference profile, a tenth of inner sentence boundaries score over 0.86, and a quarter of turn ends score less.

**Tried.** Longer waits by each of the policy's three controls, with `measure_policy --calls 2000 --seed 43` on `peak`:

| Setting | p50 ms | p90 ms | Cut-offs | Early starts |
|---|---|---|---|---|
| Default | 515 | 689 | 0.30% | 3.78% |
| `base_wait_ms = 620` | 625 | 691 | 0.30% | 3.01% |
| `base_wait_ms = 680` | 686 | 1,485 | 0.11% | 1.68% |
| `interruption_cost_ms = 30000` | 541 | 753 | 0.24% | 3.51% |
| `interruption_cost_ms = 10000000` | 3,324 | 4,727 | 0.01% | 0.35% |
| `min_confidence = 0.8` | 521 | 1,447 | 0.12% | 2.45% |
| `base_wait_ms = 4800` | 4,805 | 4,809 | 0.01% | 0.03% |

The default already lets 9.65% of replies exceed 700 ms, of the 10% allowed. Spending the whole budget on every turn removes a fifth of the early starts and no cut-off, for 110 ms at p50, so the default is unchanged.

**Test.** `known_issue_pause_after_a_complete_clause_is_not_interrupted`.
