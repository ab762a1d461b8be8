# Changes of gateway postponed the filler

**Found by** the simulation, with `--stress-gateways` and seed 11202468. A caller who waited for a slow payout heard nothing for 6 s and hung up.

**Cause.** Each resumption backdated the silence by one `filler_delay_ms`, but from the third filler on the interval is twice that.

**Fix.** It is backdated by the current interval.

**Test.** `changes_of_gateway_do_not_postpone_a_filler`.
