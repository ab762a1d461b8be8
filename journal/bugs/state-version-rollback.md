# A continued turn labelled old state with the new version

## Found

An independent test of agents and tools, by a model. The caller talked over a new version's first reply,
`migrate_state` was skipped, and 240000 pounds were paid instead of 2400.

## Cause

The call rolled the state back, but the controller kept the version of the last plan. It also routed tool
requests by that version.

## Fix

`History` keeps the version beside the state, and each request carries its own: the state's for `reasoning`,
the planning step's for `tool`.

## Tests

`continued_turn_has_the_version_of_the_state_that_it_returns_to`,
`retried_action_has_the_version_that_planned_it`.
