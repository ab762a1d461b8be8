# A healthy gateway closed Twilio streams in a general outage

**Found by** the independent check (`outages`, seed 238133): 35 streams closed, and their calls then continued without the audio until the next stream.

**Cause.** After 10 s without an acknowledgement, a gateway closed the stream so that the redirect could try other gateways. In a general outage none can do better.

**Fix.** If the gateway has lacked a controller with a quorum in the last 10 s, the stream stays open for up to 12 s more. A gateway that is cut off alone closes it as before.

**Cost.** In an outage that lasts, a Twilio caller hears the apology 12 s later. One of 22 to 34 s still loses the audio between two streams, as a gap.

**Test.** `stalled_stream_stays_open_while_no_controller_has_a_quorum`.
