# A batch reported a complete run without a log group

Found by an independent test of the operator's tools, by a model. With two replicas stopped, `execute-batch` printed
"0 succeeded, 0 failed" and exited 0.

## Cause
`BatchReport` dropped the listing's `unavailable_log_groups`.

## Fix
The report has them. The command warns and exits 1, and the console names them.

## Cost
One more field in the API.

## Test
`nothing_is_executed_while_a_log_group_is_unreachable`.
