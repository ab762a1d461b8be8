# A payout although Twilio played none of the offer

**Found by** an independent test of the Twilio connector, by a model. The stream stalled from the gateway to Twilio before
the offer, and the caller said "yes" after 9 s of silence. Kiln paid in 3 of 3 runs.

**Cause.** A frame counted as played once it was written. The echo of a mark fed only a metric and the detection of
suppressed silence. For the same reason a hang-up, a transfer and the apology closed the stream while Twilio still had audio queued.

**Fix.** A mark follows every 200 ms of audio. A frame gets `PLAYOUT_LOSS`, which repeats a request for consent, if the caller speaks
or presses a key while audio of 500 ms ago has no echo, if a `clear` discards such audio, or if any audio has none for 2 s. An approval
must begin 500 ms after the terms, so one that precedes their echo is always flagged. The end of a call waits for the last echo, and a
stream whose echoes stop for 10 s is replaced.

The simulation then found a 660 ms loss at the start of a stream logged as silence (`--stress-gateways`, seed 18). An echo after 400 ms without audio
counted as proof of suppression, and echoes had become frequent. A new stream now needs 1 s, as it did with probes alone.

Rejected on paper:

- Flagging every echo over 500 ms late. A caller on a slow line could never be paid, although an echo precedes any reaction on the ordered stream.
- Reporting the echoed position as the played one. The controller also paces playout and restarts replies by that position.

**Cost.** One more message in each direction for ten agent frames. A client that echoes no marks can converse, but gets no payout; the
simulator's carrier was the only such mock. With echoes over 300 ms late, talking over the offer or the announcement can repeat the offer.

**Tests.** `answer_that_precedes_the_echo_of_its_question_reports_a_playout_loss`, `clear_of_overdue_audio_reports_a_playout_loss`,
`stream_that_stops_playing_reports_the_loss_and_then_times_out`, `short_outage_of_a_new_stream_is_a_loss_although_marks_are_echoed_in_it`,
`hang_up_and_transfer_wait_for_the_echo_of_the_last_mark`.
