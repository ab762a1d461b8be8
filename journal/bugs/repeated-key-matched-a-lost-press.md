# A copy's key was dropped as the duplicate of a press that the copy had lost

**Found by** an independent test of the gateway's fixes, by a model.

**Cause.** A silent frame with a key is identified by that key alone, and was compared with every logged frame since the source's last match.

**Fix.** A source that had a loss at or after a logged key, and is 500 ms past it, no longer matches it.
Either condition alone would log a key twice: a press survives the loss of its first packet, and a stalled source runs ahead by its fillers.

**Tests.** `repeated_key_of_a_copy_is_not_matched_with_a_press_that_it_lost` and `press_whose_first_packet_a_copy_lost_is_logged_once` in `kiln-media`.
