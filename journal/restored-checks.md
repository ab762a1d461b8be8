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
| Stale audio or a start over speech, if Kiln's log said that it had passed the fence in time | No exemption. Only the caller's times count | `*_although_it_passed_the_fence_in_time`, `speech_that_the_gateway_left_unread_does_not_excuse_a_talk_over` |
| A fixed prompt that outlasts its epoch on a carrier | Its epoch comes from the log, unless it plays after the last record before a takeover | `fixed_prompt_on_a_carrier_is_stale_after_its_epoch` |
| A start in the pause after an uncommitted word that lost one frame | It must lose over half | `uncommitted_word_protects_its_pause_unless_it_lost_over_half_of_its_frames` |
| An unpaid approval, if the run or the call ended in it or in its hold | It counts as approved. After the last phase its caller waits up to 30 s for the result, so the run's end is not what parks it | `approval_counts_although_*`, `caller_who_has_approved_hears_the_result_after_the_last_phase` |
| An independent run without a payout, which was extended up to threefold with fewer faults | No extension. `overlapping` with seed 860607 then lacked a Twilio payout in 150 s | `check_coverage` |
| A Twilio stream that a healthy gateway closed in an outage | A violation, unless the call ends there | `close_stream_in_outage` |
| A missing directory sync, which ext4 hides | A trace of system calls must show it | `test_directory_syncs.py` |
| 1.4 s of late audio before a client left its controller | 440 ms again, after [a fix](bugs/late-audio-left-slowly.md) | `continually_late_audio_moves_the_call_and_mutes_the_old_controller` |
| Frames lost at a gateway that was frozen for 3 to 60 s | A violation | The simulation |
| Five cancelled frames from a frozen gateway, which should hold one | One | `paused_gateway_may_hold_only_one_frame`, `continue_playout_after_pause` |
| The gateway's apology inside another prompt | It is in the order of the prompts | `start_apology_inside_prompt` |
| Frames that TCP never confirmed, without a gap in the log or a fault | They need a gap, and over 200 ms of them need a fault | `unconfirmed_frames_must_be_a_logged_gap_at_a_faulty_gateway` |

The starved workloads have their first CPU shares again. The test of a frame's logged clock sends 2,250 frames
instead of 750, and a new test fails a gateway just after its spares start.

The log's model checks after every step that each possible quorum has the acknowledged entries, so a loss shows without a second term. CI therefore also searches
one term with two restarts (1,409,763 states), and that search finds the three rejected designs that tests could only replay. It also searches three terms with one restart (181,492,904 states, 34 CPU minutes)
and two terms with two (328,583,459 states instead of 1.4 billion, 64 CPU minutes). Both became possible by clearing the state that nothing reads after the last restart.

The ownership model's "depth 8" checked only 6 steps, because Stateright counts the initial state and skips the last level. Its queue of whole
states took 4.7 GB for 7 steps. A search that replays each state's actions now checks the 10 steps that "depth 12" had, from all five initial states.

Three deleted tests of the CPU limit are back in `kiln-liveness`, for the present estimator. A limit now returns in 6 s, not 3, and its minimum is 64 calls, not 128.

## Attempts that were too strict

- Without any rule for loss flags, simulation seed 8810028 with `--stress-gateways` failed. The owner was cut from the
  carrier and flagged those 28 frames as lost, and the copy's gateway died with them. That log is right.
- Without `starts_after_damaged_word`, 9 of 3,700 seeds failed. That is an [open issue](bugs/pause-after-a-hidden-word.md), and the exemption counts it.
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
| `late_caller_process` | It needs the whole hold to have elapsed on the caller's clock. `object_after_suppressed_silence` is caught |
| A parked payout need not be listed | The ledger must show its payment, or the caller must have refused it, in a later call or in the words that the hang-up cut off. It no longer applies to other actions |
| Twilio's idle time is asserted as 140 of 150 ms | It was 150 of 200 ms |
| Two deleted tests of a superseded adopter | `superseded_adopter_cannot_keep_the_audio_whenever_its_reinvite_arrives` has their assertions, for both orders |
| The deleted test of a delayed leg claim | Leg claims are gone. `delayed_request_does_not_supersede_the_gateway_that_has_the_media` tests their successor |
| The deleted test of the probe's connection | `streams_stay_open_in_a_general_outage_although_each_probe_is_answered_late` tests the effect that it protected |
| The test of frames after a hang-up disables adoption | `adopter_of_a_closed_call_sends_the_bye` covers that adoption |

## Still weaker

- CI's benchmarks judge violations and dropped calls from the report. They accept inconclusive findings and keep their own limits for progress.
- CI runs one mix of the independent check, and skips the test that mounts a volatile disk on a machine without FUSE.

## Cost

A benchmark on a network that loses or delays packets can report a finding that
Kiln could not have prevented.
