# The live console test failed on a busy machine

Found by a model that ran the tests while others shared the machine: 1 of 3 runs found a struck-out line.

## Cause
The test assumed that no line is interrupted. A controller that stalls for a few hundred milliseconds loses its call, and
the transcript rightly strikes out what the takeover cut off. With controllers paused for 50 to 400 ms, every struck-out
line followed a takeover. With callers or log replicas paused, or nothing, there was none. The failed run's log was not kept.

## Fix
The test takes one snapshot in which a line is in mid-sentence, and checks that and its rendering. Earlier lines may
be struck out only after a takeover. Before, the check also passed if no line was playing.

## Test
`test_live_call_is_followed_through_a_takeover_to_a_named_approval`.
With a controller paused for 400 ms every few seconds, the old check failed in 2 of 6 runs, and the new one in 0 of 8.
