# A drain ended before its last calls could move

**Found by** the independent check, with overlapping faults (seed 78461). Two calls lost 5 and 8 frames when a draining gateway exited.

**Cause.** A drain has 20 s, and for 15 s calls move only while their callers listen. All controllers were down from its 13th to its
18th second, and each then counted those 15 s anew.

**Fix.** The gateway reports the age of its drain, and stays for 5 s after its audio last lacked a controller.

**Cost.** Such a drain takes up to 5 s longer.

**Test.** `calls_have_time_to_move_after_a_controller_outage_at_the_end_of_a_drain`, for the gateway's part.
