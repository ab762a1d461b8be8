# A fenced takeover leaked its stream and panicked the controller

**Found by** an independent test of the core, by a model. When two takeovers of a call overlapped, 1 to 7 of about 300 `Resume` requests got no answer, and
the client's later `Detach` panicked the controller. With the slot reused, the stream would have addressed another call.

**Cause.** The removal of a call releases the streams of its takeover and of its sources. While the call was rebuilt, the claimant was in neither, and the
term's first append fails if the fence's event is still queued. A failed append also dropped the queued releases of sources that the paths had forgotten.

**Fix.** Both kinds of stream are released after such a failure. **Cost.** None.

**Test.** `resume_is_released_if_the_first_append_of_its_term_fails`. The dropped releases were found by reading, and have no test.
