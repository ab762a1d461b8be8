# A restart stopped a replica that could not start again

**Found by** an independent test of the operator's tools, by a model. The archive's mount was lost.

**Cause.** The command checked only certificates and peers.

**Fix.** A restart or a reload is refused without the mount, or if the running nodes have another archive. A bucket is not checked, because the command may lack its credentials.

**Cost.** None.

**Test.** `no_node_is_restarted_onto_a_missing_or_different_archive`.
