# A new call stayed on a gateway that was cut from the carrier

**Found by** the independent check (`partial`, seed 207610), and later by the simulator (seed 9711089). The only call of a gateway was new or
silent when the gateway lost the carrier, and no other gateway adopted it.

**Cause.** A gateway reported a cut after 60 s of weighted silence over all its calls. A stream that is not
known to be continuous has the weight 1.

**Rejected.** A shorter limit would move silent callers on trunks that suppress silence. `OPTIONS` outside the dialog needs a
probe in normal use, to learn whether the carrier answers, and simple peers fail on an unknown `Call-ID`.

**Fix.** After 1 s without any input, each call sends `OPTIONS` in its dialog every second, if the INVITE's `Allow` lists it. No response and no
packet for 2.5 s is a cut. The next gateway [probes too](probe-moved-call-in-outage.md).

**Cost.** Up to 60 requests on a gateway that hears nothing.

**Open.** A cut of the media path alone, or from a carrier that does not list `OPTIONS`, still takes up to 60 s with one silent call.
Without RTCP or comfort noise, that gateway's input equals a silent caller's.

**Test.** `gateway_with_one_silent_call_reports_a_cut_once_its_probes_are_unanswered`, `unanswered_probe_is_a_cut_unless_a_later_one_is_answered`;
`known_issue_cut_of_the_media_path_alone_is_detected_with_a_single_silent_call`.
