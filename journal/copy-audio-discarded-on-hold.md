# A copy's audio was discarded while a transfer rang

**Found by** an independent test of the connectors, by a model.

**Cause.** All audio of a copy counted as hold music while the last logged frame was on hold, even if the owner was dead or had no stream.

**Fix.** Only a hold frame of an owner that receives the hold discards it. Otherwise it is late.

**Cost.** Hold music is logged as late while a held call changes its gateway.

**Tests.** `copys_audio_on_hold_is_late_while_the_owner_delivers_nothing` and `copys_audio_is_late_in_a_hold_that_the_owner_cannot_hear` in `kiln-media`.
