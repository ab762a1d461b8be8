# Reception reports excused a lost amount

**Found by** a review of the RTCP handling, by a model, while tracing a payout whose spoken amount the carrier had lost.

**Cause.** The gateway passed on only reports that showed a loss, so a late or missing report looked like a clean one. It
also took the mean loss of the whole call for the line's steady rate, so one earlier burst excused a later one of 25
packets. A carrier that reset its count hid a burst too.

**Fix.** A report that accounts for all audio older than 1 s sets `PLAYOUT_REPORTED`, which a payout can wait for. The steady
rate is the lowest of the last three intervals. The first report after a move counts as a loss, because no report counts the
previous gateway's last packets, or the packets before the first one that arrived.

A sum over two intervals was not built. A report ends at a packet that arrived, so it cannot split a run of lost packets.

**Cost.** With a carrier that reports, an offer that is open at the first report after a move is repeated.

**Test.** `reception_report_flags_a_burst_or_a_high_rate_of_playout_loss`, `only_a_current_reception_report_confirms_playout`,
`reception_report_skips_lost_frames_and_expires`, `first_reception_report_after_a_move_does_not_confirm_the_handover`.
