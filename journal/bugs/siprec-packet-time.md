# A SIPREC copy with 10 or 30 ms packets did not bridge a failover

**Found by** an independent test of the SIP gateway, by a model. In 6 to 9 of 10 calls, a second of audio was logged twice or some was lost.

**Cause.** Each gateway cut frames from its own first packet, so two sources could be half a frame apart, and no frames matched.

**Fix.** The RTP timestamp decides where a frame starts. Packets of whole frames are not split.

**Cost.** Up to 20 ms of silence is added at a stream's start and after a pause. An SBC that gives the copy another timestamp base is not covered.

**Test.** `frames_do_not_depend_on_the_first_packet_received`.
