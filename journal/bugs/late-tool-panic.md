# A slow tool of a named agent made controllers panic

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** With six Python agent processes, three default `tool` workers and a tool that took 5 s,
controllers panicked six times in 16 calls.

**Cause.** The check for a late tool request indexed the default agent's pool with a worker index of the named
agent's pool. An index in range charged the delay to an unrelated worker.

**Fix.** It uses the job's pool. The other uses of a stage as a pool index concern `asr` and `tts`, which all
agents share, or load figures that index no worker.

**Cost.** None.

**Test.** `late_tool_request_counts_only_in_the_pool_of_its_agent` in `kiln-controller`.
