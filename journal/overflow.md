# Overflow without a controller

**Problem.** The caller after the last slot got a bare 503, and refused callers redial about nine times. Whatever replaces that must cost the controllers and the models nothing, and work while they are down.

## The caller's audio

| Option | Verdict |
|---|---|
| SIP: hand the RTP session from the local call to the admitted one | The receiver's loss and report state would predate the log, on which consent rests, and the carrier would never learn the call's id for SIPREC |
| **SIP: a new leg and a re-INVITE** | Chosen, in both directions. It is the failover's path, with its pacing. Each call numbers its owners from 0, so the dialog keeps an offset for its CSeq ranges |
| Twilio: a media stream | A gateway's call for each waiting caller, lost with the gateway |
| **Twilio: TwiML, with the position in the URL** | Chosen. A webhook waits 4 s in the same queue as SIP callers. Keys count only around the prompt |

## Placing callbacks

| Option | Verdict |
|---|---|
| One dispatcher | Every outbound SIP call would land on one gateway |
| Every gateway races for the head | Up to 88 failed writes for each call |
| A hash partition with a rate for each gateway | Partitions drift apart, and a disagreement about membership breaks the rate |
| **One window, derived by all from the archive, and a hash inside it** | Chosen. Claims show the ringing calls and the recent rate. Ages are counted from when a gateway first saw a claim, so no clocks are compared |
| Admit first, then dial | The slot idles while it rings, and an unanswered attempt logs a call from her number, which stops her deferred payout |

A slot is free while its callback rings and greets, about 10 s of a 180 s call. So 1.5 calls ring for each free slot, and one that finds none waits at the head of the queue.

**Found by the first run.** With room to spare, a callback rang while its confirmation was still playing, which a real line answers with busy. None is due for 10 s.

**Limit.** Each gateway lists all attempts twice a second while callbacks wait. With thousands of unanswered callbacks on S3, that is several pages for each poll. It was measured only on a directory.

## The reserve

A redial reaches any gateway, and a refusal must not cost an archive request. The controllers know every failed call, so they send its number's hash to all gateways. A forged number gains one of the reserve's slots.

## Results

Single runs on one busy, shared machine, with a directory as the archive.

| `surge-callbacks`, 300 calls | SIP | Twilio |
|---|---|---|
| People served or promised a callback within three attempts | 857 of 857 | 867 of 867 |
| p90 of admitted calls | 670 ms | 665 ms |
| Calls while callbacks wait, as a share of the rating | 98% | 98% |
| Most that a callback overtook an older one | 1.6 s | 1.1 s |

At 600 SIP calls the machine was saturated, the run invalid, and only 84% settled: gateways refused the callers whom they should have held, most likely by their measured CPU limit. **The overflow needs gateway capacity beyond the admitted calls.**
Such a gateway also claimed callbacks that it could not place, which delayed them. It now claims none.

| Gateways' cores | SIP | Twilio |
|---|---|---|
| 1,000 busy answers a second | 0.19 | 0.25 |
| 1,000 waiting callers | 0.40 | Not measured |
| 1,000 admitted calls | 0.49 | Not measured |

With callbacks, all 112 callers shed by `cpu-shortage` over SIP, and all 222 by `disk-shortage` over Twilio, were served again.

| `callback-faults`, 200 calls | SIP | Twilio (the generator was late) |
|---|---|---|
| Promised callbacks that were served | 310 of 310 | 283 of 283 |
| People settled | 580 of 582 | 551 of 551 |
| Overtaking, p90 and most | 0.2 s, 68 s | 0.3 s, 3.7 s |

An earlier SIP run logged another line's audio in one call, and dropped it. The inferred cause is a callback that was answered after its gateway's
failure, and sent to a reassigned port from the benchmark's shared socket. The benchmark now avoids that route. It was not reproduced.

## Second round

A tester's small cluster and a second run at 600 calls showed five faults.

| Fault | Cause | Change |
|---|---|---|
| 11 callbacks rang for 7 freed slots, of which the queue took 2, and two people who accepted heard "All our lines are busy" | 1.5 calls for each slot assumes that calls end meanwhile, which a small cluster's do not. The planner also counted slots that the queue was taking | The excess is 2% of the cluster's calls, at most the free slots. A slot counts once it was free at two polls. An accepted callback has its own prompt |
| A new caller overtook 11 callbacks | Only the next second's callbacks held a slot, and none did while the rate limit was reached | Every older callback that the rate allows within 30 s holds one |
| A callback was overtaken by 68 s | Inferred: a failed gateway's claim lasted 2 minutes | A claim names its gateway, and a peer fails it when that goes down |
| 63% of people settled at 600 calls on two cores, and **no callback was offered** | Gateways used 5% of a core each, but their budget follows the shared cores, so it was always within 20% of their calls. Any cluster whose roles share hosts would lose its overflow policy exactly when it is full | The CPU plan leaves 30% idle, which callers who are not admitted may now use |
| Calculated for 40,000 calls: 88 gateways list about 5,000 names twice a second | Every gateway derives the window by itself | Beyond 8 gateways, one lists and publishes the queue as one document of about 130 kB |

All runs were over SIP on two cores of a machine with a load average of 90 or more, and invalid because the generator was late.

| Run | People settled | Notes |
|---|---|---|
| `surge-callbacks`, 600 calls, before the room for callers who are not admitted | 62.9% | No callback was offered |
| With it | 99.94% (1 unsettled of 1,707) | No drop or violation. The load fell to 60% while callbacks waited and a second cluster shared the cores |
| With it, and a generator that stalled for 10 s | 90.9% | 269 drops, and audio of one call in another. [Two faults of the gateway](bugs/former-call-heard-on-its-port.md) fit that |
| `callback-faults`, 200 calls, 9 gateways, scale 0.7 | 99.3% (3 of 422) | 177 of 177 callbacks served. 5 rings were unexpected, most likely repetitions for a gateway that was only paused or cut off |

The overtaking was not measured again.
