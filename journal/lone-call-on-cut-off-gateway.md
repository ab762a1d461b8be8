# A new call stays on a gateway that is cut from the carrier

**Found by** the independent check (`partial`, seed 207610), once. A SIP call was 0.6 s old when its gateway lost the
carrier. No gateway adopted it in the 12 s until the run ended.

**Likely cause,** from the code. A gateway reports a cut after 60 s of weighted silence over all its calls. A stream that is not
known to be continuous has the weight 1, and an earlier fault had moved this gateway's other calls away.

**Open.** No fix was tried. A shorter limit would move silent callers on trunks that suppress silence, so the gateway
should probe the carrier instead.

**Test.** `known_issue_cut_from_the_carrier_is_detected_with_a_single_new_call`.
