# A restore left audio that nothing could erase

**Found by** an independent test of the operator's tools, by a model. A backup made during a call has its packs and no manifest. After a restore, `erase` did not find the call.

**Cause.** Erasure found calls only by their manifests. A first fix covered `erase CALL_ID`, and only the call's first hour.

**Fix.** A pack's index has each caller's number. A restore records the period of packs that holds the lost calls, and `erase --caller` reads those indexes. An erasure continues while it finds audio. Deleting all such audio was rejected: a restore that is still copying manifests looks the same.

**Cost.** About 15 bytes for each part of a pack. After a restore or a new log host, the first `erase --caller` reads a day of pack indexes for each. Five minutes were tried first, and missed a call whose log stayed open for a retry.

**Test.** `erasure_by_caller_finds_the_audio_of_a_call_that_a_restore_has_lost`, `erasure_by_caller_names_lost_audio_whose_pack_has_no_number` and `audio_without_a_manifest_is_erased_beyond_its_first_hour`.
