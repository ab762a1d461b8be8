# Reading a transcript left no trace

Found by the project's own documents. The access log had recordings, exports and erasures only.

## Cause
The routes and the command did not record it.

## Fix
A call's page, the API's list of actions and `calls show` store a `read` entry first. The console stores one for each
operator and call in ten minutes, because a page polls a live call.

## Cost
Two archive writes for each read, so `calls show` fails on a read-only archive.

## Test
`test_access_log_names_who_listened_exported_and_erased`.
