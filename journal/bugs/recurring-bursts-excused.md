# Recurring bursts passed for steady loss

**Found by** an independent test of the carriers, by a model. The downlink lost 300 ms in each report interval, and one burst was the
amount. It paid in 8 of 8 calls. Reports of a dead downlink counted as no reports.

**Cause.** A report has only counts, and a steady count was assumed to be scattered loss.

**Fix.** Only as much is excused as the caller's own packets lose in short runs. Reports that were current and stop advancing are a loss.

**Cost.** A caller whose downlink alone loses 10 packets in every interval cannot approve a payout.

**Test.** `reception_report_flags_a_burst_or_a_high_rate_of_playout_loss`, `steady_playout_loss_is_excused_as_far_as_the_uplink_has_scattered_loss`,
`reception_reports_that_stop_advancing_are_a_playout_loss`.
