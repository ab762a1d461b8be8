# A softphone test that failed now and then

**Found by** CI, and then in 1 of 24 runs of `test_call_through_kamailio_survives_the_loss_of_its_gateway` at `54a6eee`.

**Cause.** baresip played one WAV file with fixed silences. A slow `look_up_claim` shifted the offer, so the recorded "yes"
came just after the terms. Kiln rightly did not count it, and the recording had no second "yes". The test was wrong, and all three
softphone tests had the same race. The keypad test hung up a fixed 8 s after its last tone.

**Fix.** `tests/telephony/softphone.py` decodes what the phone has received, and switches baresip's source to the answer once a question
has played. The assertions are the same, a call may repeat only one turn, and the cluster keeps its latency profile. The keypad test waits for the lookup.

A shorter claims latency would also have hidden the race, but eases the profile. The SIPREC test still plays a file: it needs no answer from the agent.
