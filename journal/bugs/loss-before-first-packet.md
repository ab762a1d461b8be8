# A lost "don't" after a gateway change paid

**Found by** an independent test of the SIP gateway, by a model. After a call had moved, the line lost the first word of
"don't go ahead", which was also the first audio for the new gateway. The claim was paid. One uplink outage was enough,
because Kiln moves a call whose gateway hears no carrier.

**Cause.** A receiver's first packet confirmed all the silence that the timer had logged before it. Only a sequence number can show that
nothing is missing, and the new gateway had no earlier one.

**Fix.** On an adopted call, a first packet that follows logged silence reveals a loss, as a renumbered stream does. The marker bit
cannot replace this: the line may have lost a whole earlier talkspurt.

**Cost.** On a trunk that suppresses silence, the first turn after a move may be asked for again. An independent test of the fix, by a model,
found this with SIPREC too, whose copy shows that nothing was lost. The merger now waits up to 300 ms for the copy of the audio after such a loss, and logs silence if
the copy confirms it: `copy_clears_the_loss_before_a_successors_first_packet`. Comfort noise has no audio to match, so two reports count as one packet if the copy's is at most 100 ms earlier.
If the copy then reports a loss of its own, the log gets it: `comfort_noise_of_a_copy_clears_a_loss_until_the_copy_reports_one`.

**Test.** `first_packet_of_an_adopted_call_confirms_no_earlier_silence`.
