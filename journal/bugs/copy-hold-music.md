# A SIPREC copy logged hold music

**Found by** an independent test of the SIP gateway, by a model. 12 of 30 holds logged their music as the caller's speech, and each caused a failover.

**Cause.** The merger dropped a copy's frames only once the hold was logged. One that had arrived just before stayed pending, took over the feed and ended the hold.

**Fix.** A logged hold frame also drops the copies' pending frames. The owner logs any loss before a hold by itself.

**Cost.** None known. **Test.** `hold_music_that_the_copy_delivers_before_the_hold_is_not_logged`.
