# A reload returned before the console had restarted

**Found by** an independent test of the operator's tools, by a model. The next request failed.

**Cause.** The supervisor restarts the console, and the command did not wait for that.

**Fix.** It waits for the new process to listen.

**Cost.** The console's start-up time.

**Test.** `reload_returns_only_after_the_console_has_restarted`.
