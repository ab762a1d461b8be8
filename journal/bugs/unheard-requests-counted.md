# Offers that the caller never heard led to a transfer

**Found by** the simulation (seed 9303489). The caller talked over the first words of six offers with further details, and was transferred.

**Cause.** Every committed request counted toward the limit of eight.

**Fix.** Up to eight requests that a turn for the agent interrupts before their terms do not count.

**Test.** `requests_that_the_caller_talks_over_have_their_own_limit` in `kiln-call`.
