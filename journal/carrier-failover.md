# Signalling for copies and frozen gateways

## Problem

A gateway's death lost 60 to 180 ms of the caller's audio, and a frozen one up to 8 s on Twilio, which has
no documented timeout for a stream. [Media paths](media-paths.md) can merge a copy; the carrier has to send one.

## SIPREC

The second gateway must learn which call a session copies. SIP's `Call-ID` would need a cluster-wide index,
and vendors put it in their own metadata elements. So the SBC copies `X-Kiln-Call-Id` from the answer. An SBC
that starts recording before the answer cannot be used.

The test with rtpengine found that a stream can have two labels, the phone's and the relay's.

## Twilio

| Knowing that a copy is lost | Result |
|---|---|
| Log the copy's gateway and watch the member list | Rejected on paper: it misses a quick restart, and a stream that fails alone |
| The controller tells the owner whether a healthy copy is attached | Chosen. It needs no logged state |

The first copy starts in the TwiML, so that an ordinary call needs no REST request. It is off by default because
Twilio bills each stream.

I first derived a peer's stream port from its member address. `gateway-faults` at 60 calls then lost 50 to 74
frames in three runs: members are behind a proxy there, so copies reached the owner's own gateway. The address now comes from the layout.

## The apology

With two replicas down for 13 s, a gateway said "I cannot continue this call", closed the stream, and the redirect continued
the call. The decision cannot be logged then, and any gateway may get the redirect. Closing the call at once would race
with it. So the webhook that gives up says the apology, in the document that hangs up. The cost is 8 s more silence, and
Twilio's voice instead of `apology_file`.

The apology was a phase that a call never left, so a call whose controller returned after 11 s was still ended at the
caller's next pause, up to 30 s later. It is now a condition that the next acknowledgement clears. A SIP caller may
hear the start of the apology and then the agent, but never the whole of it.

## When to use Twilio's REST API

| Found by | Fault | Fix | Result |
|---|---|---|---|
| `gateway-faults` dumps | The request 500 ms after a gateway's death restarted the 850 ms redirect that its closed stream had begun | Ask at once only if the gateway is connected and silent, and otherwise after 1.5 s | Not measured apart |
| `partial-partitions` | A gateway that heard no carrier was asked to close its streams, which could not reach Twilio, and the request followed 1.5 s later | Such a gateway is `Down` | Leg outage p99 2,976 to 1,504 ms; 1 dropped call to 0 (1,500 calls, seed 14, one run each) |
| Independent check, `degraded` 1001 | A controller that adopted an orphan redirected the stream of a live owner that was still attached to the previous controller | No request while the owner's gateway is heard | The seed passes |
| The same seed | A retried webhook left a call without a stream, whose redirect took the caller from the live call | No request while the log has no frame | |

Streams were also closed just after a partition healed. The first guesses were a link that was `Slow` from its backlog,
and a rebalance. Logging each invitation's reason showed `Failing`: the first few streams to reach the empty gateway
suppressed silence and their callers were quiet, and every Twilio stream counted as continuous. Only those that have
sent silence do now.
