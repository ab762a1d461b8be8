# A restart in an upgrade migrated a call's state twice

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** While the only worker of version 2 restarted, version 1 served one turn. Version 2 then migrated
its own state from pence to pounds, and paid 24 pounds for 2400.

**Cause.** A request went to an older worker as soon as no newer one was available, and that worker labelled
the state with its own version.

**Fix.** A request waits until its version has been missing for 30 s. After that, the controller keeps the
higher version on the plan, for workers in any language. A waiting request no longer blocks those behind it.
Never falling back was rejected, because it would transfer every newer call after a compatible rollback.

**Cost.** After a rollback, newer calls wait for up to 30 s, once for each controller. An outage of over 30 s
still passes for a rollback, so an older version that misreads the newer state can then answer wrongly.

The fallback was [later removed](outage-passed-for-rollback.md).

**Test.** `call_waits_for_its_version_to_restart_without_blocking_older_calls` in `kiln-controller`.
