# The timeline test sometimes had no cancellation to show

**Found by** a CI run: `test_timeline_shows_cancellations_takeover_and_audio` found no cancelled attempt.

**Cause.** The test was wrong. It needs a guess that a revised transcript cancels, and whether a misheard partial starts one depends on the simulated
models' random latencies. 2 of 40 calls had none in Kiara's first three turns, which is right behaviour.

**Fix.** Its cluster speculates on every partial, and 40 of 40 calls then had one in those turns, 39 of them several. The assertions are unchanged.
