# Calls stayed on a controller that had lost a stage

**Found by** an independent test of the core, by a model. With one controller cut from the reasoning or recognition workers, its 12 calls heard fillers for 45 s and failed, while two healthy controllers were idle.

**Cause.** A controller reported its log quorums to clients, but not its workers.

**Fix.** It reports its stages too. A client takes one that alone lacks a stage for `Slow`, and moves its calls.

**Cost.** An optional field of `Downlink`. **Test.** `calls_leave_a_controller_that_alone_lacks_a_stage`.
