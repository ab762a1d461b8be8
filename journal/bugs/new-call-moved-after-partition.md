# A healthy gateway's new call was redirected after a partition

**Found by** the independent check (`gateways`, seed 310010), once.

**Likely cause,** from the code. The gateway missed the audio of calls that had moved away, and reported that it heard no carrier. The controller
then took it for down until six good reports, although it heard the new call.

**Fix.** A gateway whose latest report has input keeps its calls. It is still avoided as a target.

**Test.** `gateway_keeps_a_new_stream_as_soon_as_it_hears_the_carrier_again`.
