# Paused workers made a call give up on a clause that was progressing

**Found by** a fault run, by a model. With random processes paused for up to 1 s, one of 690 calls was transferred after four `tts` workers stalled in one clause. The caller had heard more of it each time.

**Cause.** The limit on requests that may kill workers was reset only by a completed request.

**Fix.** An attempt that delivers 100 ms more audio than all earlier ones also resets it.

**Cost.** A text that crashes workers at a random point can crash a few more of them.

**Test.** `clause_that_gets_further_on_each_lost_worker_is_not_given_up`.
