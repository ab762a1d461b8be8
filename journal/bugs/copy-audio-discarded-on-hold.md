# A copy's audio was discarded while a transfer rang

**Found by** an independent test of the connectors, by a model.

**Cause.** All audio of a copy counted as hold music while the last logged frame was on hold, even if the owner was dead or had no stream.

**Fix.** That audio stays pending. A hold frame of an owner that receives the hold discards it, as does the end of the call. If the call continues, it is late.

**Failed attempt.** Logging it as late after 300 ms recorded hold music, and on Twilio the conversation with the colleague, whose card number a second test then read as a viewer.

**Cost.** The copy's frames are unacknowledged meanwhile. Speech while a Twilio transfer rings is not logged if the transfer succeeds.

**Tests.** `copys_audio_on_hold_without_an_owner_is_late_only_if_the_hold_has_ended` and `copys_audio_of_a_dial_is_logged_only_if_the_call_continues` in `kiln-media`.
