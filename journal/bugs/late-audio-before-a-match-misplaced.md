# Late audio was stored before logged audio that preceded it

**Found by** the simulation at `e60965e`: seed 11201657 with `--stress-gateways`.

**Cause.** The frames that a source delivers before a duplicate went to the first hole after its last match, although they ran into the duplicate without a break.

**Fix.** No more logged audio may lie between late audio and the following match than the source has fillers there.
A loss of 500 ms or more lifts the bound, because a gateway limits its placeholders.

**Open.** A backlog that matches nothing has no such evidence. The sources share no clock, so its position is an estimate:
`known_issue_unmatched_backlog_of_a_copy_follows_the_audio_that_its_silence_hid`. Counting the copy's silence against logged audio is no fix, because a stalled copy has the same silence.

**Test.** `late_audio_that_runs_into_a_match_directly_precedes_it` in `kiln-media`.
