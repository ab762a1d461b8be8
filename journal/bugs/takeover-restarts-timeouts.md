# A takeover restarted the timeouts of actions and replies

## Found

An independent test of the core, by a model: `DELAYED` came after 30 s instead of 15 s. Reading showed the same for
`action_retry_limit_ms` and `reply_timeout_ms`.

## Cause

A new owner took the time of its replay as the time of every record.

## Fix

Records have no time, but frames take real time. The frames after a record are a lower bound on its age, which continues
`DELAYED` and the run of fillers. The call's age less the frames before a record is an upper bound, which continues the retry
limit, also after a hang-up. That limit can be early by the time in which the call had no frames, or by a step of the wall clock, so
each owner sends at least one request before it parks an action.

A caller whose reply was already late is now transferred sooner after a takeover, even if the new owner could have answered.

No frame bounds a record that follows the hang-up, so each such record has the call's age, from which the retry limit continues.

## Tests

`consent/timers.rs`.
