# By default a Twilio call stayed on a frozen gateway

**Found by** a review of the documents, by a model. Twilio has no stream timeout, so only its REST API moves such a call, and that was opt-in.

**Fix.** Beyond loopback, `twilio.account_sid` and `twilio.public_url` are required, like the auth token. Taking them from the voice webhook was rejected:
behind a load balancer the request need not name the public URL, and a wrong guess would show only in a failure.

**Cost.** A cluster file without them is refused. **Test.** `twilio_listener_beyond_loopback_requires_the_rest_api`.
