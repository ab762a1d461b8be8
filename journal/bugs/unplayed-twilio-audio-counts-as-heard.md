# Audio that Twilio never played counts as heard

**Found by** an independent test of the Twilio gateway, by a model. A stream stalled during a payout's result and was then reset. The next stream did not repeat the result.

**Cause.** The playout position counts the frames that were sent. A missing echo affects only a pending consent, and a new stream repeats only the last 500 ms.

**Open.** No fix was tried. The position also drives the fence and `Rewind`, and never decreases, so the echoed position needs a field of its own in the ingest protocol.

**Test.** `known_issue_audio_without_an_echo_does_not_count_as_heard`.
