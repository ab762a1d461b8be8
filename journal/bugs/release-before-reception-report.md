# A payout ran before the carrier had reported a loss of the amount

**Found by** the benchmark's checker on a lossy network, and then by a model's review of the first fix. The carrier lost the spoken
amount, its RTCP report came after the hold or never, and "yes" paid.

**Cause.** Only a report of a loss counted, so no report passed for a clean line. Without RTCP, a loss of up to 380 ms of the caller's
audio during the terms was accepted, although the same loss towards the caller hides a whole word. An action with `needs_hold`
ignored a reported loss that was over 1 s before the answer.

**Fix.** The gateway [flags a frame](reception-reports.md) for each report that accounts for its audio. If a call had one in the 35 s before
the terms ended, the hold lasts until one covers them. Once the last report is 35 s old, the request is repeated. A hang-up before the report is a defect, which an
operator must review. Each utterance's record has the last report, for a new owner. On any line, a loss of 60 ms during the terms repeats them.
That limit was 200 ms until the simulation (`--stress-gateways`, seed 8830139) paid after a loss of 190 ms, which a SIPREC copy had also repaired.

**Failed attempt.** The hold first waited only 8 s longer. An independent test of that fix, by a model, showed that clean reports every 20 s could miss the wait in each repetition, up to a transfer.

**Cost.** A release can wait for one RTCP interval. Fewer hang-ups in the hold qualify for `execute-batch`. Lossy lines hear more repeated offers:
in one run each of `weak-lines` at 400 calls, the limit of 60 ms left 23% of approvals unpaid instead of 18%, and dropped 4 calls instead of 1.

**Open, and not observable.** If the carrier sends no reception reports, or under one in 35 s, and loses only the agent's audio, every input of the call equals that of a
clean call (`lost_amount_changes_no_input_on_a_line_without_reports`). The same holds for a loss beyond the device that reports. The announcement states the amount
again while the caller can still withdraw. Only making every caller repeat the amount would prove it: `known_issue_unreported_loss_of_the_amount_does_not_pay`.

**Tests.** `consent/playout_report.rs` and `loss_in_both_directions_that_hides_the_amount_repeats_the_request` in `kiln-call`.
