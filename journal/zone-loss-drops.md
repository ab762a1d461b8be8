# What dropped calls when a zone was lost

**Problem.** Two [full-size runs](full-size.md) of `silent-zone-loss` dropped 43 and 100 calls on all generators. The journal had blamed a slow archive and uneven gateways.

## The drops

**Method.** For each dropped call, its last controller, its log group, and when the caller last heard the agent.

| Calls | Cause | Change |
|---|---|---|
| 130 | **One log group on one controller**, in each run: 36 calls from 80 s on, and 94 from 76 s on. That group's other calls and that controller's other groups were nearly unharmed. With one replica frozen or catching up, one late link sets every acknowledgement, and the leases stayed expired for 6 to 10 s | A muted call moves |
| 9 | The same muting, in other groups of those two saturated controllers, and on two others just after the zone's return | The same, and paced late audio |
| 2 | The claims agent panicked on a turn of over 112 words | Fixed by `acfa92a7` |
| 1 | A protected pause of 4.1 s began again after an outage of 1.8 s, and the caller gave up after 6 s | The time for which the replicas saw the log idle counts toward it |
| 1 | The agent announced a transfer, which the caller had not asked for, before the fault | None |

The link's own delay was not recorded. The second run's controller had lost 46% of its CPU to its host, and the first run's group had full journals.

Three rules had kept those calls in place. Late acknowledgements were judged by connection, so those of the other groups hid them. A target needed spare budget,
and after a zone's loss none has any. And a saturated controller was excused for a missing log group.

| Option | Result |
|---|---|
| The client compares its own calls of a group on each controller | Not built. A small client has no call on most, and would move its calls in a fault that is common to all |
| Each controller reports its late groups, and a call moves after 1 s without a timely acknowledgement (chosen) | In the simulator, with one replica frozen and one link delayed by 700 ms, a caller hangs up without it and none with it |
| A group counts as late whenever its window is full | Replaced by 250 ms of that, because any pause of a host fills the window |

## The zone's return

| Finding | Cause | Change |
|---|---|---|
| A new leg took 23 to 25 s at p99 | Planned moves off one and four overloaded gateways, timed from the fault. Gateway 87 of the first run went from 861 calls to 201 | The report has `silent_leg_outage_ms` too |
| 31,000 failed takeovers | Two probes of the log for each call of a woken gateway: as its owner, and as an orphan's source. They change nothing, and are about 1,200 for each controller | None |
| 60,000 late frames for each controller within seconds | About 6.5 µs each on loopback, at a loop that was 75% busy | They wait for up to 6 s, and add a tenth to its frames. The gain at full size is not measured apart |
| p90 stayed over 900 ms | Probably the fullest gateways, which kept their calls: their playout holds stayed at the fault's rate | Only the even spread. Calls do not move back to gateways |
| Acknowledgements took 2 s at p99 | Probably those late frames, which were 0.7% of all. The median includes the log's linger of 60 ms | None |
| 84 `talk_overs`, 6 `stale_audio` | In the three histories read, the gateway read her packets 0.2 to 1.2 s after they were sent. Two thirds of the examples were on eight gateways | A gateway starts no audio while her packets are overdue |

**The spread had a bug.** A gateway reported at least its calls as its limit, so that they would not be moved. One that was past its limit then drew calls in proportion
to those that it had. With 18 gateways, 9 controllers and 900 calls on three busy cores, the fullest surviving gateway had 1.31 times the mean, and 1.15 with
its planned limit (one run each). Controllers had 1.04 and 1.11. Neither rose after the return.

## Controllers that are short of CPU

With 900 SIP calls, a zone frozen and 19% of a core for the two other controllers, shedding ended 142 to 784 calls. A trace of every 250 ms showed why. A call
cost 0.45 ms a second before the fault, and 0.21 in the large batches of a saturated loop, so the estimate from its earlier cost was half of what fit.

| Option, one run each | That case: calls ended | `cpu-shortage` at 1,000 calls |
|---|---|---|
| The earlier cost, after 1.5 s of passes over 30 ms | 662 | 72% of those that fit continue, p90 1,238 ms, 7 dropped (an earlier run) |
| The frames that a late loop handles | 637: a dip of 1.5 s passed for the capacity | 218 dropped. Muted calls have no turns, so they look cheap, and it shed after 3 and 5 s |
| The earlier cost, learned faster while saturated, after 1 s of passes over 100 ms | 232, shed while the loop was catching up | 108%, 1,008 ms, 2 dropped |
| The same at once only under 40% of the calls, otherwise after 3 s and first by 15% (chosen), with the next change | 0 | See below |

**A frozen replica's queue.** Each writer queued up to 32 MiB for it, which grew the heap by about 120 MB. The page faults took 15% of the starved controllers' time, and
25% in some seconds. A silent replica now gets batches for 2 s.

**A wrong guess.** Guesses were to be given up first. They are a few percent of a controller's time (estimated), and save 150 ms of each turn, so they stop only in the seconds before a shedding.
Hedges go on.

## Dead air

The longest silence of each moved call's exchange, with 1,800 SIP calls before the change and 1,200 after it (one run each, the first with a late generator):

| The longest silence | Share before | Median s | Share after | Median s |
|---|---|---|---|---|
| From the fault to the interrupted reply | 15% | 0.95 | 10% | 0.81 |
| From the fault to a filler | 15% | 1.61 | 12% | 1.08 |
| A later wait for `tts`, inside a reply or after a filler | 46% | 1.3-1.6 | 56% | 1.1-1.6 |
| After her turn, mostly the turn policy's wait | 24% | 2.0 | 21% | 1.5 |
| All: p50, p90 | | 1.50, 2.16 | | 1.33, 1.83 |

A call that kept its controller had got its filler 1.6 s after the fault, and its clause was due only after that filler. The clause is now due from the interruption.

### What stands in the way

- **Audio cannot be reused.** The model writes the epoch into the samples. A frozen gateway's last frames are unknown, so continuing its epoch would repeat or skip one, which is
  `audio_disorder`. A new epoch needs new audio.
- **p50** is set by a `tts` pool that the loss leaves short, mostly seconds after the move.
- **p99 is the promise about numbers.** 2 to 5% of the moved callers were dictating one. After a gap, no count of digits shows that it is complete, so the agent must wait 4 s. Only a copy of the audio avoids that.

## Results

At [full size](full-size.md), `2d1d90fc` dropped 2 calls. It has these changes but the planned limit, and others, so their gains are not separate.

On three cores of a shared machine, at `2d1d90fc`. No run dropped a call or had a violation. SIP seed 7403 had a late generator.

| | Goal | 800 SIP calls, seeds 7401 to 7403 | 600 on Twilio, the same | A partition, 600 | Two zones in turn, 800 | With copies, 500 |
|---|---|---|---|---|---|---|
| New leg at p99, ms | 1,000, and 1,850 on Twilio | 734, 774, 759 | 1,576, 1,569, 1,570 | 757 | 812 | **1,830**, not traced |
| Dead air at p50, s | 1, and 1.85 | **1.11**, 0.98, **1.16** | 1.62, 1.59, 1.62 | **1.10** | **1.21** | **1.12** |
| Dead air at p99, s | 3, and 3.85 | **4.1, 4.1, 4.1** | **4.2, 4.1, 4.1** | **4.3** | **4.2** | **3.2** |
| p90 in the fault, ms | 1,000 | **1,128, 1,188, 1,435** | **2,032, 1,467, 2,063** | **1,583** | **1,531** | **1,322** |

| With the planned limit too | Result |
|---|---|
| 900 calls on controllers with 19% of a core | No call ended in the five runs in which they got that share; p90 in the fault was 1.9 to 2.2 s. In two others they got 2 to 6%, probably beside another idle-priority program, and **884 and 855** calls ended |
| `cpu-shortage`, 1,000 calls, seeds 7301 to 7303 | 85, 102 and 97% of the calls that fit continue, with a p90 of 993, 899 and **1,088** ms. **29, 5 and 2** are dropped |

In the run with 29, shedding began 2.0 to 2.7 s after the fault, and the calls that were kept stayed muted while their backlog drained, at 2.5% of a core.
One of the two starved runs had 25 `words_lost`. In the one history saved, the caller hung up at the run's end, just after the agent had begun to ask again.
