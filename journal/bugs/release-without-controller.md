# An execution that reached no controller counted as sent

Found by a model's reading of the code. After `--execute` on a stopped cluster, the action was `outcome_unknown` and
accepted `--confirm`.

## Cause
The release was stored before any connection was tried.

## Fix
`ToolRunner::connect` must first reach a controller that has a tool worker. A failure after that still leaves the
outcome unknown.

## Cost
None measured.

## Test
`action_stays_unsent_if_no_controller_is_reachable`.
