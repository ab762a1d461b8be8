# An ended call was heard in the next call on its port

**Found by** an independent test by a model, after a [run with a stalled generator](../overflow.md) had one call's audio in another.

**Cause.** A port is reused after 2 s without a packet. A carrier that stalls or misses the BYE sends later than that, and the next call followed its stream as one
behind NAT. With a port for each call at the carrier, and a second call that had yet to send, 29 of 29 packets were logged in that call, and 35 of its packets went to the first caller.

| Option | Result |
|---|---|
| A longer delay | No delay bounds a carrier that suppresses silence, and 40 s would bind about a quarter more ports (estimated) |
| Reject an earlier call's SSRC from any address | Deafens a carrier with one SSRC for each port, and a call that moves back |
| **Reject an earlier call's source port and SSRC, unless the new call negotiates that call's address** | One comparison for each packet |

**Open.** A carrier that shares one port between calls, as the benchmark does, negotiates the same address for both. A port that was closed, or whose gateway restarted, has no history.

**Test.** `stream_of_a_former_call_does_not_reach_the_next_call_on_its_port`.

## Delayed audio exceeded the rate limit

Two stops of 10 s of the generator at 120 calls crossed no audio. Its 93 drops came at the stops, where callers time out on their own backlog. But 7,055 delivered frames were missing:
a stall is filled, its delayed packets are appended too, and both counted against the lead of 15 s. Filled time whose audio then arrives now raises the limit, by at most 60 s, and the same run loses none.

**Test.** `audio_that_the_network_held_is_logged_however_much_of_its_stalls_was_filled`.
