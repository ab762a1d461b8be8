# The dialogue gave up on callers whose line had failed

**Found by** the simulation: seeds 9200372 and 9200669 with `--stress-gateways`, as `no_progress`.

**Symptom.** A caller who answered every question was transferred.

**Cause.** One count of eight questions covered everything up to the open claim, including questions after a gap and those that the caller had not heard.
In the first seed, a corrected phone number was also taken for a new policy number. A loss in a turn with a long gap was in no note.

**Fix.** A verified policy, its acceptance and a description each reset the count, once. Questions after a line fault, or after an interruption that
is about the claim, have their own limit of 24. A number that nearly equals the last phone number corrects that. The damaged words become a marked detail.

Excusing every interruption failed `recording_that_repeats_for_ever_is_disconnected`.

**Cost.** A call that cannot progress may last up to 24 more questions.

**Tests.** `line_faults_and_interruptions_do_not_count_against_the_caller`, `interruption_of_every_question_ends_in_a_transfer`,
`corrected_phone_number_is_not_the_policy`, `loss_in_a_turn_with_a_long_gap_is_noted`.
