# A loss at the end of the terms did not void the approval

**Found by** the simulation, with `--stress-gateways` and seed 11202989. A cut of 100 ms in both directions hid the last word of the terms, and the key paid.

**Cause.** Losses were clipped at the frame that reported the terms as played. The two directions are a round trip apart, so this loss began at that very frame.

**Fix.** A loss that starts up to 200 ms after the terms counts whole against them.

**Cost.** The terms are repeated slightly more often on weak lines.

**Test.** `loss_at_the_end_of_the_terms_voids_a_key`.
