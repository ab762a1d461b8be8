# How many calls one machine holds

## Problem
The goal was `peak` at 40,000 calls on one 32-core machine that also runs 3,000 workers, the load
generator and the checker. It was missed: 20,000 calls are valid, and 30,000 are not.

## Runs
One run each, with `--duration-scale 0.5`, on an otherwise idle virtual machine. "Tuned" means the archive
on tmpfs, `log.replica.checkpoint_interval_ms=4000` and `controller.log_writer.linger_ms=80`; the journals
stay on disk with real syncs. Cores are controller, log, worker and generator.

| Calls | Setup | Commit | Cores | Result |
|---|---|---|---|---|
| 4,000 | Defaults | f3ae3e5 | 0.77, 0.56, 1.07, 0.87 | Valid, p90 675 ms |
| 20,000 | Defaults | f3ae3e5 | 4.34, 2.36, 5.62, 4.18 | Valid, p90 711 ms, acknowledgement p99 201 ms, 49 KiB of controller memory a call |
| 20,000 | `zone-loss`, tuned | bc8c11b | 4.13, 2.43, 5.19, 3.43 | Valid, p90 676 ms, 6,703 takeovers with failover p99 448 ms, none dropped |
| 30,000 | Tuned, 12 controllers | bc8c11b | 6.34, 3.96, 7.56, 4.68 | Invalid: generator 77 ms late, p90 2 s, 116,000 resumes, 3 dropped |
| 40,000 | Defaults | f3ae3e5 | 6.08, 4.35, 3.64, 7.67 | Invalid: collapsed within 20 s with 67 tasks waiting for the disk, 58,048 dropped |
| 40,000 | Journals on tmpfs too, 12 controllers | 2d2f113 | 7.26, 8.24, 6.22, 7.65 | Invalid: CPU 95% busy, 7,151 dropped |
| 40,000 | Tuned, 12 controllers | bc8c11b | 7.06, 5.03, 7.71, 5.89 | Invalid: 246,000 resumes, 2,450 dropped |
| 100,000 | Tuned, scale 0.2 | bc8c11b | 11.46, 9.13, 2.57, 6.88 | CPU saturated within 10 s, then the disk; 66,321 dropped |

## What limits it
- **CPU.** 20,000 calls take 15 to 16.5 cores, so 40,000 need the whole machine. The simulated workers and
  the generator are 59% of that. Controllers and logs extrapolate to 13.4 cores, against a goal of 10.
  Their CPU per call is flat from 4,000 to 20,000 calls; with the workers it grows by 3%.
- **Scheduling delay comes first.** At 30,000 calls 21% of the CPU was idle, but about 50 tasks were
  runnable. The many resumes suggest that clients took the delays for failures, which added load.
- **Disk.** Journals and the archive together need about 1.7 GB/s at 40,000 calls. Nine sequential
  writers reached 2.0 GB/s. Removing the disk altogether did not make the run valid.

Admission reacts to the worker pools and the log, but not to the controller's own scheduling delay, so it
does not protect calls on an oversubscribed machine.

## Violations at 100,000 calls
Only that run reported violations: 397,155 `frames_lost`, 407 `actions_uncommitted` and 21 `wrong_replies`.
Its histories were not kept. [Violations under starvation](starvation.md) reproduces all three kinds as reads of
unfinished logs.
