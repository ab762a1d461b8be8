# The catastrophe

`workloads/catastrophe.toml` plays everything at once: growth with long calls, a surge, a silent zone, a failing claims system and half of the `tts` pool.

## The question for separate machines

One machine has played it with 5,000 SIP calls, and with 36 gateways that join. It cannot show whether 88 gateways that join during the ramp end up evenly loaded,
whether over 10,000 callbacks are stored and placed through one archive, or whether a zone's loss drops calls that are minutes old, on hosts that lose CPU.

## Rehearsals on one machine

One run each, over SIP on 12 cores of a busy machine, with the times scaled by 0.4 to 0.8.

| Calls | Dropped | Shed | What it showed | Outcome |
|---|---|---|---|---|
| 4,000 | 1 | 0 | An unanswered offer was repeated after 5 s, its synthesis was late, and the repetition had restarted the filler's 1.6 s | Such speech is now overdue, like a reply after a takeover (`8ff1a0fc`) |
| 5,000 | 0 | 0 | 2 `words_lost`: she spoke into a frozen gateway, and the interrupted reply went on without asking | The agent now mentions the gap first (`e2c563bd`) |
| 3,000 and 2,800, with hosts that join | 5 and 5 | 626 and 687 | Noise kept restarting the apology's wait of 4.1 s | The apology starts at the end of her turn (`cb813d6b`) |

**Half of the `tts` pool lies on the threshold for shedding.** The pool is 70% busy, so its half is asked for about 140%, and calls are shed from 150%.
The runs that shed had a p90 of 0.9-1.1 s in the shortage, and the run of 5,000 calls, which did not, had 2.7 s. A zone's loss asks for up to 127%,
and must shed nothing, so the threshold stayed.

### Long calls pile up on the first gateways

A round robin gives each published gateway the same rate, and calls of 12 minutes do not leave. These figures are from a model of one zone
that grows from 5 to 29 gateways between seconds 10 and 240, while the load rises tenfold.

| Weight of a gateway that is a share d below the fullest | Fullest over the mean | Emptiest |
|---|---|---|
| 1 | 2.19 | 0.24 |
| **1 + 9d** | 1.18 | 0.61 |
| 1 + 18d, at most 10 | 1.09 | 0.69 |

The first rule with weights was kept, because counts are a second old and a steeper rule reacts to their noise. Two other designs were rejected without a run.
A 503 from a gateway above the mean gives a busy tone on a carrier that does not retry. Leaving it out of the list loses capacity if the emptier gateways are smaller and full.
The dispatcher's list repeats a line instead of using Kamailio's weights, which are whole percentages.

## 40,000 SIP calls, at `78f9e407`

251 machines with the layout of [the earlier runs](full-size.md#with-an-even-spread-at-2d1d90fc). 15 gateways, 6 controllers, 6 replicas and 3 hosts of workers start, and 130 hosts join from 5 to 220 s.
The median host lost 1-3% of its CPU, and the worst over 40%. One run, **valid** with 69 of 80 generators, which were the quietest of 85.

```sh
run_cluster.py run ... --calls 40000 --gateways-per-zone 40 24 24 --grow 5 220 --callbacks -- \
    --workload workloads/catastrophe.toml --calls 40000 --transport sip --seed 4502
```

| | Goal | Valid generators | All |
|---|---|---|---|
| Dropped | 0 | **22** of 49,796 | 32 of 57,744 |
| `talk_overs`; `audio_disorder` | 0 | **104**; 0 | 173; 1 |
| Lost frames, lost words, stale audio, wrong replies or payouts | 0 | 0 | 0 |
| Shed outside the halved pool | 0 | 0 | |
| p90; p99 outside faults, ms | 660; 2,300 | **731**; 2,292 | 738; 2,294 |
| Served or holding a callback | 99.9% | 99.94% | |
| Stutter outside faults; its floor | 5%, and 1.5 times the floor | 4.5%; **2.9%** | 6.1% |
| Cut-offs | 0.4% | 0.37% | 0.36% |
| Approvals paid | 98% | 99.8% of 15,960 | |

| Stage | From, s | p90 in each 10 s, ms | What happened |
|---|---|---|---|
| Growth | 0 | 635-768 | 0.42% of attempts were refused at first, and queued. The fullest gateway had 1.09-1.14 times its zone's mean |
| Surge | 320 | 730-781 | About 200 callbacks were stored each second, and the load stayed at the rating |
| Silent zone | 400 | 2,288, 1,078, 1,099 | **No call was dropped.** A new leg took 0.74 s at p50 and 3.0 s at p99, and dead air 1.2 and 4.2 s. The fullest survivor had 1.13 times the mean |
| Its return | 425 | 788-820 | 48 gateways kept nearly all calls, and 9-12% of replies stuttered |
| Claims system slow, then down | 480 | 742-778 | No call was dropped or shed |
| Half of `tts` | 620 | 1,604, 1,581, 2,701, 2,701 | 2,207 calls were shed, and all 22 drops began here |
| Recovery | 660 | 698-780 | The load was back at the rating after 30 s |

| What happened to each of 59,026 people | Count |
|---|---|
| Admitted at once | 33,972 |
| Refused, and admitted from the queue or by a redial | 468 |
| Called back and served | 13,114 |
| Refused, and holding a callback at the end | 8,911 |
| Shed, and holding a callback | 2,199 |
| Shed, and admitted again | 8 |
| Dropped, and then admitted or holding a callback | 22 |
| Admitted, and later holding a callback without being shed or dropped; not traced | 2 |
| Still in the queue when the run ended | 318 |
| Left the queue with nothing | 12 |

A callback rang after 225 s at p50 and 289 s at p99. One in a hundred overtook a promise that was over 15 s older, and 37 rang for a person who held no promise or was already answering.

### Where the time goes

| Mean ms after the last word, outside faults | Final transcript | First words | First audio | Wait ends | Sent | Heard | Limit | Turns that the wait decides |
|---|---|---|---|---|---|---|---|---|
| Typical | 282 | 350 | 490 | 413 | 507 | 571 | 480 | 14% |
| p90 | 297 | 412 | 565 | 519 | 631 | 722 | 624 | 40% |
| Slowest 1% | 322 | 1,238 | 2,420 | 2,914 | 3,010 | 3,096 | 1,904 | 94% |

| Median, % of one core: outside faults; in them | Computing | Kernel | Waiting for a core | Disk, MB/s | Whole host busy |
|---|---|---|---|---|---|
| Gateway | 10; 12 | 10; 12 | 14; 24 | | 41; 48 |
| Controller | 25; 33 | 10; 13 | 4; 5 | | 38; 48 |
| Log replica | 18; 23 | 14; 18 | 35; 70 | 38; 48 | 42; 51 |
| 169 workers | 25; 34 | 12; 19 | 99; 38 | | 20; 27 |

| Seconds from the zone's loss until | Half | 90% | All | The last |
|---|---|---|---|---|
| A surviving gateway has its calls | 1.5 | 1.5 | 2 | Its host was 66% busy |
| A surviving controller has its calls | 21 | 21.5 | 22 | It took 1,192 calls, against a median of 780. A survivor whose host lost 30% of its CPU kept losing its readiness, so its calls moved again |

**Answer.** The gateways fill evenly, the callbacks hold, and the zone's loss drops nobody. What misses:

| Miss | Cause |
|---|---|
| 32 drops on all generators, model-labelled | In 26, the apology began in a pause inside her turn, waited for her and was then heard to its end. Since `2d72d2b6` the benchmark counts that as shed. In 5 it began 4.6-5.0 s after her turn, and the limit is 4.5. One caller hung up in dead air on a stuttering gateway |
| `talk_overs` | In 116 of 132 traced cases the gateway had read under 120 ms of her speech, whose first frame it read 70-440 ms late. The traces cannot tell the network's delay from the gateway's, so they count. Only 7 were in the zone's loss |
| `audio_disorder` | The start of a greeting never arrived, probably lost in the network |
| p90 of 731 ms | The reply is sent at 631 ms, 7 ms over the limit. The way to the caller and back takes the other 91 ms, against 49 in `peak` at `2d1d90fc`. Here every generator sends to every gateway, so the tunnels batch less; that is a guess |
| p90 of 2.7 s in the shortage | The controllers that first measured 150% shed a part of their calls. That left the others under the threshold, and the pool overloaded |
| Refusals in the growth | The pools' limit, from 200 s on. They were 59% busy over the whole run |
| 4,055 changes of controller before any fault | Waves left one or two controllers whose acknowledgements were late. Whether those moves help is not measured |

## The question for a quarter of the size

That build lacked the later fixes to the apology, to the hang-up and to three causes of `talk_overs`. Those faults appear almost only on separate hosts that lose CPU.
Do they remain in the final code? A quarter of the machines, with the same load on each, can tell.

`363443b6` played 10,000 SIP calls on 67 machines, which lost 8-11% of their CPU at the median. One run, **invalid**: 12 of 20 generators dropped outgoing packets, and the figures include them.

| | 10,000 calls at `363443b6` | 40,000 at `78f9e407`, all generators |
|---|---|---|
| Dropped; shed | **2**; 901 | 32; 2,616 |
| `talk_overs` | **1** in 0.5 million turns | 173 in 2.0 million |
| Other violations | 0, with 74,771 frames that the network lost | 1 |
| p50, p90, p99 outside faults, ms | 553, **719**, 2,265 | 574, 738, 2,294 |
| p90 in the shortage, ms | 2,034 | 2,687 on valid generators |
| Stutter; its floor | **7.2%**; 4.5% | 6.1%; 2.9% |
| Served or holding a callback | 99.96% | 99.94% on valid generators |
| A silent gateway's new leg: p50, p90, p99 in s | 0.7, 1.0, 3.0 | 0.7, 1.2, 3.0 |

**Answer.** Both faults are rarer, but the runs do not isolate the product's fixes: the checker's rules for the apology and for a packet's delay changed too, and the cluster was smaller.
Both drops were shed calls. One heard the apology 4.7 s after her turn, and the other was shed in mid-turn.

## On one machine

The hour ran between network namespaces with TLS, on 12 of the 32 cores, which it kept 78-88% busy. The other cores were in use, so **2,400 calls is not the most that the machine carries**.
Every node's cores paused for 30-200 ms, 3% of the time. The 12-minute run had a quiet machine to itself, with Unix sockets, its archive in memory and no hosts that join. Both are valid, and one run each.

```sh
GROW='10 240' CALLBACKS=1 RATED_CALLS=2400 benches/run_namespaces.sh 2400 OUTPUT none \
    --workload workloads/catastrophe-hour.toml --duration-scale 1 --seed 4501
kiln bench --workload workloads/catastrophe.toml --calls 12000 --transport sip --seed 4503 --set archive.directory=/dev/shm/archive
```

![Latency, load and outcomes in the hour](catastrophe-hour.svg)

| | Goal | An hour, 2,400 calls, `78f9e407` | 12 minutes, 12,000 calls, `1e53bc5e` |
|---|---|---|---|
| Violations | 0 | 0 | 0 |
| Dropped | 0 | **6** of 12,175 | **1** of 18,805 |
| Shed, all while the pool was halved | | 415 | 2,548 |
| p50, p90, p99 outside faults, ms | p90 660, p99 2,300 | 541, **683**, 2,240 | 514, 643, 2,236 |
| p90 in the shortage, ms | | 945 | 860 |
| Served or holding a callback within three attempts | 99.9% | **99.89%** | 100% |
| Stutter | | 14.1% | 0 |
| Approvals paid | 98% | 4,156 of 4,159 | 5,265 of 5,271 |

Five of the hour's drops, and the other run's, were shed calls whose apology was late or incomplete. The sixth followed a transfer for which the benchmark has no desk.
The hour's p90 and stutter follow the injected pauses. 17 people left the queue without a promise, and all but one of them were served later.

| What happened to each of the hour's 13,777 people | Count |
|---|---|
| Admitted at once | 4,803 |
| Refused, and admitted from the queue or by a redial | 128 |
| Called back and served | 6,402 |
| Shed, and served later | 415 |
| Dropped, and served later | 6 |
| Holding a callback at the end | 1,992 |
| Still in the queue when the run ended | 30 |
| Left the queue with nothing | 1 |

After these runs, the apology was made to pause at any sound again, because [the independent check](independent-check-calls.md) found it playing over typed numbers.
The two runs of later builds had it play through 300 ms of sound, so noise may now cause more drops than they show.
