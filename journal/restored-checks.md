# Checks that accepted too much

Found by a model that read the history of the checkers, and restored by another that had written none of them.
Each had been relaxed after a failing run. Tests are in `testing/kiln-check/tests/check`,
`testing/kiln-bench/src/report/tests.rs` and `tests/independent/test_checker.py`.

## Restored

| What passed | Now | Test |
|---|---|---|
| A benchmark with dropped calls or missed progress | Exit status 1 | `dropped_call_fails_its_shard_and_the_run_despite_faults`, `insufficient_progress_fails_the_run` |
| Stale audio or a talk-over at one bound of an uncertain time | The run is invalid. It is not a violation, because a trace once showed the kernel's timestamp to be wrong | `inconclusive_finding_makes_the_run_invalid` |
| A payout although the end of a word of the amount was lost | A word needs its last frame, as in 0.2.0, and half of its frames | `amount_is_heard_unless_the_network_loses_its_end_or_over_half_of_it` |
| Any loss flag after an owner had returned, as a gateway's gap | The flags must cover the frames, and come from a gateway that got none of them | `loss_flags_are_a_gateway_gap_only_if_another_gateway_sets_them_all` |
| Late words followed by any question, none, a begun "Sorry," or any "again" | The caller must hear of the loss, or the same question | `late_input.rs`, `ignore_late_word` |
| Any key while a copy fed the log, and late keys without a transcript | Only a copy without keys excuses, and only if the main stream reached no working gateway. Both cases are counted | `copy_may_lack_a_key_only_on_twilio_and_if_the_main_gateway_died` |
| A hold timed from "yes" in "yes [pause] please pay it" | From the last approving word | `hold_counts_from_approving_words_that_follow_the_announcement`, `object_in_hold_after_second_approval` |
| Any number of frames after the agent's hang-up | 2 s | `frames_after_the_agents_hang_up_are_exempt_for_two_seconds`, `keep_line_open_after_hang_up` |
| A start over speech that waited in the gateway's socket | Speech counts from its delivery | `speech_that_the_gateway_left_unread_does_not_excuse_a_talk_over` |
| A fixed prompt that outlasts its epoch on a carrier | Its epoch comes from the log, in the call's last term | `fixed_prompt_on_a_carrier_is_stale_after_its_epoch` |
| A start in the pause after an uncommitted word that lost one frame | It must lose over half | `uncommitted_word_protects_its_pause_unless_it_lost_over_half_of_its_frames` |
| Five cancelled frames from a frozen gateway, which should hold one | One | `paused_gateway_may_hold_only_one_frame`, `continue_playout_after_pause` |
| The gateway's apology inside another prompt | It is in the order of the prompts | `start_apology_inside_prompt` |
| Frames that TCP never confirmed, without a gap in the log | They need a gap | `unconfirmed_frames_must_be_a_logged_gap` |

The starved workloads have their first CPU shares again. The test of a frame's logged clock sends 2,250 frames
instead of 750, and a new test fails a gateway just after its spares start.

The log's model checks after every step that each possible quorum has the acknowledged entries, so a loss shows without a second term. CI therefore also searches
one term with two restarts (1,409,763 states), and that search finds the three rejected designs that tests could only replay. Two terms with two restarts,
and three terms, have not been searched to the end.

Three deleted tests of the CPU limit are back in `kiln-liveness`, for the present estimator. A limit now returns in 6 s, not 3, and its minimum is 64 calls, not 128.

## Attempts that were too strict

- Without any rule for loss flags, simulation seed 8810028 with `--stress-gateways` failed. The owner was cut from the
  carrier and flagged those 28 frames as lost, and the copy's gateway died with them. That log is right.
- Seed 8800515 had a late "don't" in "no wait don't pay that". The caller then heard that nothing was paid, which is
  what the caller meant, so that now counts as an answer.
- Failing a run for any miss of 98% paid would fail one of 6 approvals if one caller hangs up in the hold. The report
  lists every miss, and the exit status needs three unpaid approvals.
- The test of an abandoned redirect failed 16 of 60 runs with its former exact source number. The abandoned request can
  use up a number, which no caller notices. The test asserts that the first stream still plays.

A review by a third model found two cases that the first version of the late-word rule accepted and the old one did not: a hang-up
right after a late transcript, and a late reason for a refusal. Both have tests in `late_input.rs`.

## Found as strict

| Change | Why |
|---|---|
| A run of the independent check continues until each transport has a payout | The planned period has all its faults, every check covers the whole run, and the extension counts only toward that payout |
| `late_caller_process` | It needs the whole hold to have elapsed on the caller's clock. `object_after_suppressed_silence` is caught |
| A Twilio stream may close in an outage | The outage must last the promised 10 s, not 8 s. `close_stream_in_short_outage` is caught |
| A parked payout need not be listed | The ledger must show its payment, or the caller must have refused it, in a later call or in the words that the hang-up cut off. It no longer applies to other actions |
| `parked_at_run_end` and `unfinished` are not approvals | Both use only the caller's record, and a call that Kiln ends is dropped, which now fails the run |
| Twilio's idle time is asserted as 140 of 150 ms | It was 150 of 200 ms |
| Two deleted tests of a superseded adopter | `superseded_adopter_cannot_keep_the_audio_whenever_its_reinvite_arrives` has their assertions, for both orders |
| The deleted test of a delayed leg claim | Leg claims are gone. `delayed_request_does_not_supersede_the_gateway_that_has_the_media` tests their successor |
| The deleted test of the probe's connection | `streams_stay_open_in_a_general_outage_although_each_probe_is_answered_late` tests the effect that it protected |
| The test of frames after a hang-up disables adoption | `adopter_of_a_closed_call_sends_the_bye` covers that adoption |

## Still weaker

- CI's benchmarks judge violations and dropped calls from the report. They accept inconclusive findings and keep their own limits for progress.
- A client leaves a controller after 1.4 s of late audio at most, where its test once required 440 ms. The fence discards
  that audio, so the cost is silence.
- The `power` faults cannot show a missing directory sync, because any sync on ext4 commits earlier directory changes.
  A unit test in `kiln-store` covers the sync after a segment's creation.

## Cost

A benchmark on a network that loses agent packets, or delays the caller's by over 20 ms, can report a finding that
Kiln could not have prevented.
