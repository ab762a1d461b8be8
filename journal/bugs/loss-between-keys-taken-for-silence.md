# A loss between two key tones ended the turn without a gap

**Found by** an independent test of the SIP gateway, by a model. On a trunk that suppresses silence, a loss of 1 s hid the last two keys, and "1 1 2 3" was committed as complete.

**Cause.** Packets that stopped in quiet audio became silence after 200 ms, even if the source had started every pause with comfort noise.

**Fix.** For such a source, a stop without comfort noise is a stall for up to 2 s, as one in speech is.

**Cost.** If the comfort noise packet itself is lost, the reply is up to 1.8 s later. A trunk without comfort noise gains nothing.

**Test.** `stop_without_comfort_noise_is_a_stall_if_the_source_announces_its_pauses`.
