# A takeover waited for the archive

**Found by** an independent test of the core, by a model. In an archive outage, a controller's failure dropped the calls whose first
utterance began at frame 0 and was still open.

**Cause.** Replicas keep the frames after a call's replay start in memory, but a replay start of 0 also meant that none was declared. The new
owner's read then went to the archive and was retried until the client gave up. A restarted replica keeps no archived frames at all.

**Fix.** 0 is a replay start like any other. A restarted or recovered replica reads the open turns' archived frames back, four calls at a time.

**Undone.** A takeover first continued with a gap once the archive had returned nothing for 3 s. A second independent test, by a model, restarted
all replicas and stalled S3 for 4.5 s: 15 of 24 calls lost acknowledged words, among them a refusal, although waiting would have lost nothing.

**Three restarts in the outage** still left no copy. A recovery now also fetches those frames from a peer, and a replica whose uploads fail or hang writes them
to its journal, once. Nothing more is archived during the outage, so that costs a few seconds of audio for each speaking caller. Older releases skip the entry.

**Open.** If all three processes crash before they notice the outage, within about 2 s, only the archive has the frames.

**Rejected.** Keeping open utterances on disk. The longest utterance of any call would keep every segment in use, and a copy in the
checkpoints would write half of the audio twice. Either also lengthens the replay at every start. By calculation, an utterance of 30 s keeps 8 GB
at 20,000 calls, where the working set is planned at 4 GB, and two minutes keep 34 GB. Calls wait for that replay after a power loss, or a restart with a zone lost, and
are dropped after 10 s. Those faults are likelier than this one, which needs an archive outage, three crashes and a takeover together, and loses no data.

**An earlier attempt** was undone because `parts_are_deferred_while_syncs_are_slow` failed. That test had passed by accident: its disks caught up
every 300 ms, which allows uploads, and only the eviction that its seed chose delayed them. Its disks now stay behind, and it runs eight seeds.

**Cost.** The start of a call stays in memory until its first utterance ends.

**Tests.** `utterance_from_the_first_frame_needs_no_archive`, `open_utterance_needs_no_archive_after_restarts`,
`open_utterance_needs_no_archive_after_three_restarts_in_the_outage`, `open_utterance_needs_no_archive_after_simultaneous_crashes_in_the_outage`,
`known_issue_open_utterance_needs_no_archive_after_crashes_at_the_start_of_the_outage`.
