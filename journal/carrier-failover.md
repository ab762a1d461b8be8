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
