# A tone that spanned a move was two keys

**Found by** an independent test of the SIP gateway, by a model. During a drain, up to 5 of 16 calls that typed with
tones logged one key twice.

**Cause.** The new gateway's detector started a press for a tone that the old one had logged.

**Fix.** A tone that sounds from an adopter's first sample is logged as a loss and not as a key. A number of the
expected length is still accepted.

**Cost.** If the tone began less than 30 ms before the move, neither gateway logs the key, and the agent asks again.
Only a comparison of both gateways' audio could decide that case.

**Test.** `tone_that_spans_a_move_is_one_key_or_a_gap`; `known_issue_tone_that_starts_at_a_move_is_a_gap`.
