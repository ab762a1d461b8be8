# A read-back showed an account number whose groups were masked

**Found by** an independent test of the operator's tools, by a model. "So far I have …" joined two groups of four digits.

**Cause.** A number that contained a secret was masked only if that had six digits.

**Fix.** Four are enough, and the caller's secret groups also count as one number.

**Cost.** A harmless number that contains such a group is masked.

**Test.** `read_back_that_joins_masked_groups_is_masked`.
