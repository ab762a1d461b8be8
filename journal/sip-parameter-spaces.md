# An INVITE with `; tag = ` got no call

**Found by** an independent test of the connectors, by a model.

**Cause.** RFC 3261 allows white space around a parameter's separators, and the SIP parser does not.

**Fix.** The gateway removes it from `From`, `To` and `Via` as it reads a message.

**Test.** `white_space_around_parameters_is_accepted`.
