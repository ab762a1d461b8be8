# Access logs held each Twilio call's resume token

**Found by** a review of the project's documented limits, by a model. The token was a segment of every later webhook's path.

**Cause.** The path is all that survives the loss of a call's gateway and controller together, and a takeover needs the token.

**Fix.** The path has the token masked by a hash of the `CallSid`, which Twilio sends only in a request's body. A key from the auth token was
rejected, because replacing that token would end the calls in progress. Plain tokens are still read. A gateway of 0.2.0 would hang up at a
masked one, so the controllers allow masking only while none is connected.

**Cost.** Two protocol fields. Every webhook must have the call's `CallSid`, as Twilio's do.

**Test.** `webhook_urls_hold_no_resume_token`, `webhook_urls_keep_their_earlier_format_during_an_upgrade`, `tokens_are_masked_only_once_every_gateway_reads_them`.
