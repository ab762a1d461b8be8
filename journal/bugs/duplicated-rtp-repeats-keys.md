# Delayed duplicates logged each key twice

**Found by** an independent test of the carrier connectors, by a model. Each RTP packet had a copy 150 ms later, on a trunk that suppresses silence.

**Cause.** Repeated packets after a pause restarted the stream, because SIPp plays a recorded press with the same numbers each time.

**Fix.** That applies only to a sequence that has had no audio, as such a recording has none.

**Cost.** A recording of under 128 audio packets that is played twice with the same numbers is logged once.

**Test.** `delayed_duplicates_of_a_press_are_one_key`.
