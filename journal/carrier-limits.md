# Moving a zone's calls through a carrier's limit

**Problem.** A lost zone moves 13,000 to 26,000 calls. A border controller limits the rate of re-INVITEs, and Twilio the concurrent requests of an account.
Each call retried alone. Its controller replaced the new owner every 2 s, which restarted the attempt elsewhere, and closed the call after 15 s without telling the carrier.

## Pacing

| Option | Why not |
|---|---|
| A configured rate, divided by the gateways | Twilio publishes no limit, and an unused share is lost. A wrong value slows every failover |
| Tokens from the controllers | They would need the limit too, and are the busiest nodes in a failover |
| A pause of the gateway for each `Retry-After` | A bucket smaller than that second overflows meanwhile |
| **Each accepted request permits another; a timer adds half as many** | Chosen. It clocks itself under either kind of limit, and does nothing until a request is throttled |

`request_pacer/tests.rs`, in virtual time, with a consent exchange in one call of 20:

| Limit | Calls, gateways | Last move; least possible | Requests a call | Mean wait: consent, all |
|---|---|---|---|---|
| 500 a second, burst 500 | 13,000, 58 | 25.9 s; 25 s | 1.53 | 2.8 s, 12.1 s |
| 500 a second, burst 20 | 13,000, 58 | 26.5 s; 26 s | 1.49 | 3.1 s, 13.0 s |
| 100 at once, 200 ms each | 13,000, 58 | 27.7 s; 26 s | 1.55 | 1.4 s, 13.6 s |
| 4 a second, burst 4 | 120, 2 | 29.3 s; 29 s | 4.8 | 1.7 s, 14.2 s |

At a low limit, the timer's floor of 16 requests a second dominates. Priority holds within a gateway, and across gateways only because calls spread evenly.

## Keeping the call

The gateway reports each waiting move, and the controller answers if the call no longer needs it. One message serves both carriers, although a Twilio call has no source at that gateway.
A stand-in source was rejected: it would become the owner, and mute a gateway that recovers.

**Wrong guess.** The report first reused `restart_resume_timeout`. That also moves the time of the last frame, so the gap seemed short, the agent waited for the caller to continue,
and 14 of 240 simulated zone losses ended in a silence timeout.

## Three related faults

| Fault | Cause | Fix |
|---|---|---|
| A late re-INVITE left a call silent: 5 of 240 simulated zone losses with 70% of re-INVITEs delayed | After 2 s a successor muted the owner whose request was about to apply, and then waited as long itself. A carrier that always took over 2 s would never have been heard | A provisional response is reported as a waiting move. Without one, a gateway that hears the carrier gets 4 s. 0 of 240 |
| A Twilio call was redirected twice | Found by reading, because the run could not be repeated: a recovered owner was told to close a stream that a request was redirecting, a request ignored a redirect that had already reached a gateway, and a request was repeated after a 3 s timeout that does not cancel it | No close while a request is pending, no request once a newer source exists, and 10 s for a request whose data is acknowledged |
| A Twilio call dropped if every gateway was draining | Each answered its redirect with 503 | It passes the redirect on three times, and then serves it |
