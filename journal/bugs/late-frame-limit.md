# Late frames beyond two minutes were discarded

**Found by** a model's reading of the merger. After 6,000 late frames in a call, later ones were acknowledged and dropped without a record.

**Cause.** Records stay in the replicas' memory, so the merger limited them. Three long partitions in one call reach the limit.

**Fix.** The limit is gone. A source's late frames are already bounded by what its client retains, which is 60 s at a time.

**Cost.** 9.4 kB of each replica's memory for each further second of late audio, until the call is archived.
**Test.** `late_frames_are_logged_whatever_their_number`.
