# After a restore, erased calls were served until they were erased again

**Found by** an independent test of the operator's tools, by a model. The webhook posted 4 of 4 with their transcripts.

**Cause.** Readers looked only at the manifest.

**Fix.** A call whose erasure is in the host's safeguards reads as erased.

**Cost.** One file lookup for each call that is read or listed.

**Test.** `restored_call_reads_as_erased_before_it_is_erased_again`.
