# An INVITE with `; tag = ` got no call

**Found by** an independent test of the connectors, by a model. A space after `a=sendonly` also hid a hold, so its music was transcribed.

**Cause.** RFC 3261 allows white space around a parameter's separators, and the SIP parser does not.

**Fix.** The gateway removes it from `From`, `To` and `Via` as it reads a message, and from the end of each SDP line.

**Test.** `white_space_around_parameters_is_accepted`, `white_space_at_the_end_of_a_line_changes_nothing`.
