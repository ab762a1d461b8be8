# The agent starts in the pause after a word that a gap hid

**Found by** the simulation, when the checker's exemption `starts_after_damaged_word` was removed: 9 of 3,700 seeds failed `talk_overs`, among them
11300424 and 11301297. The 500 seeds that had been run first all passed.

**Cause.** A gateway outage hides a digit or a function word, so the controller does not know that the pause after it is protected.

**Open.** The controller cannot tell what a gap hid, so the only fix is to wait 4 s after every gap. That was not built: any outage of over 2 s
would then exceed the 6 s after which callers hang up. This breaks the promise, and the exemption is back only to count it. It never
applies to a word of which half reached the log in time.

**Test.** `known_issue_pause_after_a_digit_that_a_gap_hid_is_not_interrupted`.
