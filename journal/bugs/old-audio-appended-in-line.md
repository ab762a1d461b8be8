# Old audio was appended after newer audio

**Found by** the simulator, under overlapping faults of gateways. Words entered a turn seconds late, or twice.

**Causes and fixes.**

| Cause | Fix | Test in `kiln-media` |
|---|---|---|
| Late audio did not count as logged, so a backlog that preceded it continued the log | Such a backlog is late too | `backlog_is_not_appended_after_the_late_audio_that_follows_it` |
| An unreachable source became the feed on fillers alone, and its backlog was then not compared | It does not, and any feed that starts on fillers is compared | `fillers_of_an_unreachable_source_do_not_make_it_the_feed` |
| A copy with only losses replaced a delayed feed, which split a word in two | It waits for audio | `losses_of_a_copy_do_not_split_the_audio_of_a_delayed_feed` |
| A returning owner took its new rank at any loss, even one from before it could know of its return | Frames from before its attachment or the durable record keep the old rank | `backlog_from_before_a_second_ownership_is_late`, `line_loss_before_the_owners_record_is_durable_does_not_supersede_its_rival` |

**Open.** Sources share no clock, so audio that overlaps no other source is ordered by rank and estimates. The carrier's RTP timestamps would order most of it exactly, but do not reach the controller.
