# A worker's key could read and change every call

**Found by** a review of the documented limits, by a model. An external worker needed the cluster's only key.

**Cause.** A certificate proved membership, and every member could use every service.

**Fix.** `kiln cluster certificates` also writes `worker/`, with the same file names, so released workers load it unchanged. A listener refuses that certificate for all services but the worker's, the directory and the status. It is not valid for a server. Restricting by the role in the greeting would prove nothing, because the peer chooses it.

**Cost.** Existing certificates keep full access, and their authority's key is gone, so a cluster needs a rotation to get a worker's key. The other roles still share one.

**Test.** `key_of_a_worker_cannot_read_the_call_log`.
