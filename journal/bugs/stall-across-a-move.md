# A stall in speech became silence when the call moved

**Found by** an independent test of the SIP gateway, by a model. RTP stopped for 8 s inside a sentence, the call moved, and the
agent spoke over the caller in 3 of 3 runs.

**Cause.** The new gateway did not know that the carrier sends its silence, and took the missing packets for suppressed silence.

**Fix.** The logged dialog state says whether the carrier sends its silence. If it does, the time before an adopter's first
packet is a loss, for up to 15 s. Doing that for every carrier would block the agent after each move on a trunk that suppresses silence.
For those, the controller tells the new owner whether the frames stopped in an utterance, and the first 2 s are then a loss.

The dialog state also says whether the carrier has sent 3 s of silence and never paused. A stall in speech is then a loss until the media timeout,
as without a move, also if it begins just after the adopter's first packets.

**Cost.** Two more records of the dialog state in each such call. A caller who finishes during the move waits up to 2 s longer.

**Test.** `stall_in_speech_is_a_loss_for_over_15_s_after_a_move`, `stall_in_speech_is_a_loss_after_a_move`, `adopter_of_a_continuous_stream_logs_missing_packets_as_loss`,
`new_owner_learns_whether_the_frames_stopped_in_speech`, `adopter_logs_missing_packets_as_loss_if_the_frames_stopped_in_speech`.
