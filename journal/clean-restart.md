# Restarting a replica while a zone is lost

## Problem
Recovery needs both peers. With a zone lost, restarting a survivor with an intact disk dropped nearly every
one of 200-300 calls. Their retransmissions were then rejected, which marked the replica as lagging, so all
new calls were refused until the controllers were killed.

## Options
| Option | Result |
|---|---|
| Trust a "stopped cleanly" flag on the disk | A copy of the disk has the flag too |
| Either peer confirms that it has seen no later incarnation | Fails in the model (`NoWitness`): the replica resumes with A, votes, is rolled back, and resumes with B |
| One named peer process confirms that it is still running | Fails (`NoSuccessorCheck`): the copy resumes a second time |
| That, and it knows of no later incarnation | Fails (`NoVersionCheck`) if the record survives and an earlier entry does not |
| That, and the record lists each call's version (chosen) | No violation |

The incarnation sets already make a proof single-use, so it needs no token and no message at the stop. A
later process cannot vote on an old call without being heard by the witness's slot. If the witness restarts,
the proof is void and the old rule applies.

With two terms and one restart the model has 5,357,272 states. The second and third rows need two restarts:
tests replay their counterexamples, and show that the full rule refuses them. That bound has not been searched
exhaustively with clean stops.

The model allows one clean stop in a run, and one process in a slot at a time. Repeated stops and replaced
machines that return are covered only by the seeded tests of `kiln-log`.

## Calls that cannot continue
After a crash the old calls are lost until the zone returns. The replica now says that its recovery is
blocked, and writers then do not count its rejections as lag.

## Results
1,000 calls on eight cores, three seeds each. `survivor-restart.toml` dropped no call. `survivor-crash.toml`
dropped 986-991, and the log refused 2-12 new ones. Other admission limits refused hundreds in both. The
dropped calls also count against the rating until their clients give up, 10-20 s after the crash.

A replica that waited for its lost peer used to announce its drain at once, which refused calls for up to 30 s
(29 in one run). It now announces it 300 ms before it stops (2-6).
