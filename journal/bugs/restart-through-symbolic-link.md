# An upgrade by a symbolic link restarted the old build

Found by a model's reading of the code. After the link was switched, `cluster restart` would start the old binary and
exit 0.

## Cause
The supervisor kept the resolved path of its executable.

## Fix
It starts nodes by the path that started it.

## Cost
None. A supervisor of 0.2.0 must itself be restarted once.

## Test
`nodes_start_through_the_symbolic_link_that_an_upgrade_switches`.
