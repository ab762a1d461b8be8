# The timeline test sometimes had no cancellation to show

**Found by** a CI run: `test_timeline_shows_cancellations_takeover_and_audio` found no cancelled attempt.

**Cause.** The test was wrong. It needs a guess that a revised transcript cancels, and whether a misheard partial starts one depends on the simulated
models' random latencies. 2 of 40 calls had none in Kiara's first three turns, which is right behaviour.

**Failed attempt.** Speculating on every partial gave 40 of 40 calls a cancellation, but a review found that it no longer tested the default.

**Fix.** `test_timeline_shows_a_guess_that_a_revision_cancelled` places six calls with default settings, and makes the same assertions on one that has a revision.
