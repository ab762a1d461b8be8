# The marker bit turned a lost "don't" into silence

**Found by** an independent test of the carrier connectors, by a model. A relay renumbered its packets and set the marker bit
after an upstream loss. "Please don't go ahead" lost a word, and paid in 4 of 4 calls.

**Cause.** Any timestamp jump with the marker bit counted as suppressed silence.

**Fix.** The bit excuses a jump only if the pause fits the source. It does not for a source that has sent its silence without a
pause, or directly after speech for one whose talkspurts have a hangover. Refusing it after all speech, or after every second
of silence, would put a gap before each utterance of a source with no hangover or a long one.

**Cost.** A source that starts to suppress silence without comfort noise causes one gap. A loss of a whole talkspurt before such
a relay, on a source that does suppress silence, shows only in the source's RTCP packet count. The gateway took a higher count for a
new offset, and now logs a gap. Without such reports, its input equals that of a silent caller.

**Test.** `marker_bit_excuses_a_jump_only_where_the_source_suppresses_silence`, `sender_report_reveals_a_talkspurt_that_was_lost_before_a_relay`;
`known_issue_talkspurt_that_was_lost_before_a_relay_is_a_gap_without_reports`.
