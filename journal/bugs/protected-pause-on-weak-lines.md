# Weak lines can shorten or prolong a protected pause (open)

**Found by** the history checker and `kiln bench` on `weak-lines`. In one of 5,000 calls the agent started 340 ms after "the". One caller of 500 hung up while noises prolonged the wait inside a damaged number.

**Cause.** A lost word looks like lost silence, which is the presumed cause of the first. A noise may be a digit until its transcript arrives.

**Not fixed.** No fix was built. The protected wait after every trailing loss would make the second more frequent, and speaking before a sound's transcript would talk over digits.

**Tests.** `known_issue_pause_after_a_lost_function_word_is_not_interrupted`, `known_issue_noise_does_not_prolong_the_wait_inside_a_number`.
