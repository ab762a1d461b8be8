# A restore left erased audio that nothing could erase

Found by an independent test of the operator's tools, by a model. A backup made during a call has its packs and no
manifest. After a restore, `erase` did not find the call, in 2 of 2 runs.

## Cause
Erasure found calls only by their manifests.

## Fix
`erase CALL_ID`, and the repetition after a restore, erase the packs of an id that has neither a manifest nor a live
log. An erasure by caller that is first requested after the restore still misses them, because packs hold no number.
Deleting all such audio was rejected: a restore that is still copying manifests looks the same.

## Cost
Erasing an unknown id reads an hour of pack indexes before it fails.

## Test
`audio_of_a_call_that_was_in_progress_at_the_backup_is_erased`.
