# Shard per core against work stealing

## Problem
Each controller is one process with one thread. 65% of `peak` enters through one zone, so below the
rated load one controller is much busier than the others. A work-stealing runtime might even that out
and shorten the tail.

## Options
- **Shard per core:** one process for each controller. The kernel schedules it.
- **Work stealing** (commit `31c1e91`, reverted): one process runs all of a machine's controllers as tasks
  on Tokio's multi-thread runtime. Any thread may run a controller's next pass, so with more controllers
  than threads the load evens out. Both designs run the same pass.

One task for each call was not built. A frame costs about 0.5 µs in the frame loop, and a task would add
a wake-up and locks on the shared log, worker and client batches to each.

## Measurements
`peak` with phases of 22 s and 28 s, 4,000 calls, 4 cores for all roles, data on tmpfs, three seeds,
before the playout buffer and without the idle CPU limit. 3 processes alternated with 6 tasks, and
3 tasks with 6 processes. At full load, admission spills the busy zone's calls to the others. "Skewed"
triples the rating and lifts the pool limit, so that calls stay in their trunk's zone. All runs were
valid, with no violation or dropped call.

| Load | Controllers | Controller cores | Voice-to-voice p90 ms | Acknowledgement p99 ms | Stutter % |
|---|---|---|---|---|---|
| Full | 3 processes | 0.61, 0.65, 0.65 | 694, 678, 682 | 108, 86, 92 | 27.1, 0.0, 0.9 |
| Full | 3 tasks, 3 threads | 0.64, 0.64, 0.58 | 678, 679, 677 | 84, 86, 83 | 1.6, 0.0, 0.0 |
| Full | 6 processes | 0.73, 0.73, 0.73 | 682, 676, 679 | 86, 84, 86 | 3.2, 0.0, 0.0 |
| Full | 6 tasks, 3 threads | 0.75, 0.75, 0.73 | 679, 682, 692 | 86, 89, 121 | 0.0, 1.1, 22.1 |
| Skewed | 3 processes | 0.61, 0.62, 0.59 | 677, 684, 677 | 84, 92, 84 | 0.0, 0.4, 0.0 |
| Skewed | 6 tasks, 3 threads | 0.74, 0.72, 0.67 | 684, 678, 677 | 92, 86, 86 | 1.2, 0.0, 0.1 |

The two runs with over 20% stutter, one of each design, also had the latest generators (14 and 19 ms).
Other work shared the host.

## Decision
Shard per core stays. With equally many controllers the runtime makes no measurable difference. Stealing
can help only with more controllers than threads, and twice as many cost about 16% more CPU in either
design, because each batch is half as full. There was no tail to remove: the busiest skewed controller,
with about 2,600 calls, needs under half a core, and the rating already bounds each controller's load.
Separate processes also keep a crash to one controller's calls. A saturated thread, where stealing
should win, was not measured.
