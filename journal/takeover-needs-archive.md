# A takeover waited for the archive

**Found by** an independent test of the core, by a model. In an archive outage, a controller's failure dropped the calls whose first
utterance began at frame 0 and was still open.

**Cause.** Replicas keep the frames after a call's replay start in memory, but a replay start of 0 also meant that none was declared. The new
owner's read then went to the archive and was retried until the client gave up. A restarted replica keeps no archived frames at all.

**Fix.** 0 is a replay start like any other. If no replica has the frames and the archive has not returned them for 3 s, the new owner gets
them flagged as lost, as it does for a damaged pack. The log and the recording stay whole.

**Rejected.** Keeping open utterances on disk. The longest utterance of any call would keep every segment in use, and a copy in the
checkpoints would write half of the audio twice.

**An earlier attempt** was undone because `parts_are_deferred_while_syncs_are_slow` failed. That test had passed by accident: its disks caught up
every 300 ms, which allows uploads, and only the eviction that its seed chose delayed them. Its disks now stay behind, and it runs eight seeds.

**Cost.** The start of a call stays in memory until its first utterance ends.

**Tests.** `utterance_from_the_first_frame_needs_no_archive`, `takeover_in_an_archive_outage_has_a_gap_only_if_every_replica_has_restarted`.
