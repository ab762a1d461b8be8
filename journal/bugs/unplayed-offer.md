# A payout although Twilio played none of the offer

**Found by** an independent test of the Twilio connector, by a model. The stream stalled from the gateway to Twilio before
the offer, and the caller said "yes" after 9 s of silence. Kiln paid in 3 of 3 runs.

**Cause.** A frame counted as played once it was written. The echo of a mark fed only a metric and the detection of
suppressed silence. For the same reason a hang-up, a transfer and the apology closed the stream while Twilio still had audio queued.

**Fix.** A mark follows every 200 ms of audio, and each caller frame has `PLAYOUT_LATE` while audio of 500 ms ago has no echo. An approval must
begin 500 ms after the terms, so one that precedes their echo begins in such a frame, and is void. The hold lasts until 1.2 s after the last such frame.
A `clear` of late audio voids a request that has no answer yet. The end of a call waits for the last echo, and a stream whose echoes stop for 10 s is replaced.

**Failed attempt.** The gateway alone voided the request, for any sound over late audio or an echo 2 s late. A second independent test, by a model, found
that a 60 ms noise then prevented every payout on a line with 300 ms of delay. It also found that a stall of 1.7 s ended the hold before the announcement had played,
so that "no stop" came too late. Only the controller can tell an answer from noise, and wait instead of voiding.

The simulation then found a 660 ms loss at the start of a stream logged as silence (`--stress-gateways`, seed 18). An echo after 400 ms without audio
counted as proof of suppression, and echoes had become frequent. A new stream now needs 1 s, as it did with probes alone.

Rejected on paper:

- Flagging every echo over 500 ms late. A caller on a slow line could never be paid, although an echo precedes any reaction on the ordered stream.
- Reporting the echoed position as the played one. The controller also paces playout and restarts replies by that position.

**Cost.** One more message in each direction for ten agent frames. A client that echoes no marks can converse, but gets no payout; the
simulator's carrier was the only such mock. With echoes over 300 ms late, an approval over the question can repeat the offer.
After a takeover, only the replayed frames extend the hold.

**Tests.** kiln-call's `consent::playout_delay`; the gateway's `answer_is_flagged_only_if_it_precedes_the_echo_of_its_question`, `clear_of_overdue_audio_reports_a_playout_loss`,
`stream_that_stops_playing_flags_its_frames_and_then_times_out`, `short_outage_of_a_new_stream_is_a_loss_although_marks_are_echoed_in_it` and
`hang_up_and_transfer_wait_for_the_echo_of_the_last_mark`.
