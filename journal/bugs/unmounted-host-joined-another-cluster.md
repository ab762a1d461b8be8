# A host without the archive's mount joined another cluster

**Found by** the project's own journal. It needs copied certificates, the same archive path and one of the other cluster's addresses.

**Cause.** The id was read only from the mount, and without one the handshake compares paths.

**Fix.** A host saves the id with the path in its data directory, and uses it while the directory has no marker.

**Still open.** A host that never had the mount has nothing that differs between the clusters. Refusing it would stop released deployments, whose gateways and workers need no mount. Comparing the log replicas' addresses was rejected by design: a node that outlives two replacements of log machines would be cut off from its own cluster.

**Cost.** After an archive is lost for good, `cluster-id` must be deleted on hosts that no longer mount it.

**Test.** `host_that_has_lost_the_mount_is_refused_by_another_cluster_with_its_archive_path`, and the `known_issue_` test beside it.
