# An outage of an agent's version passed for a rollback

**Found by** a model's review of the [previous fix](state-migrated-twice.md). After 30 s without a worker of its version, a call's state and its
tool arguments went to an older version, which could misread them.

**Cause.** A controller cannot tell an outage from a rollback, nor whether the older code can read the newer state.

**Fix.** No request goes to an older version.

**Cost.** After a plain rollback, the calls on the newer version are transferred, and their unfinished actions are parked. Releasing the old code under a higher
`VERSION` avoids that.

**Test.** `older_worker_gets_no_request_however_long_the_version_is_absent` in `kiln-controller`, for steps and tool requests.
