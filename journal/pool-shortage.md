# A model pool with too few slots

## Problem

With a zone frozen, `tts` has two thirds of its slots and about 120% of their work. p90 in the fault was 2,668 ms; the goal is 1,000.
[An earlier attempt](model-requests.md#a-pool-that-loses-a-third-of-its-slots) removed guesses and hedges and gained nothing.

Runs are `silent-zone-loss` with 2,000 native calls on three shared cores, one each, mostly ended 2 s after the fault.

## Where the slot time goes

| For each turn, over a run with the fault | Slot ms | Source |
|---|---|---|
| Audio that plays | 1,570 | `synthesized_frames` less `discarded_frames` |
| The time to each request's first audio, 2.5 requests | 300 | Estimated from the profile |
| Audio that a barge-in, a missed guess or a move discards | 90 | `discarded_frames` |
| Stalls, slow spells, aborts and hedges | 150 | The rest |
| All | 2,112 | The workers |

So there is no waste that would close a gap of 20%, and the pool was not idle: it completed about 318 slot-seconds a second on 320 slots.
Callers must wait about 2 s longer for each turn, and scheduling only decides where.

A moved call already synthesized only its unplayed words. Its earlier audio cannot be reused, because scripted samples carry their epoch.
`asr` is 15% busy, and 2,000 calls replayed under 200 utterances. `reasoning` rises to 70-95%, a quarter of it hedges.

## Options

| Change | Replies of | p50, p90 ms in the fault | Stutter in the fault |
|---|---|---|---|
| Before: arrival order, and clauses of 10 words when saturated | 17.6 words | 1,263, 2,668 | About 42% (earlier run) |
| Later clauses wait in the controller and the worker for up to 1 s; full-length clauses; frozen workers rank last | 17.6 | 923, 1,583, with 5% fewer calls | 45% |
| The same with an eighth more `tts` workers | 17.6 | 624, 1,300 and 626, 1,195 | 57%, 62% |
| Resumed replies and results wait too, for up to 2 s | 15.4 | 625, 865 and 626, 894 | 45%, 36% |
| `reasoning` hedges stop at 85%, and a moved call's filler plays at once | 15.4 | 604, 834 | 37% |

The fourth row's change and the shorter replies were not measured apart. A trace shows the former's part: before it, the first clauses of the fault's
first 2 s took 630-860 ms at the median, and after it 150. The replies that a takeover interrupts arrive together and need about a second of the whole pool.

- **Shorter clauses were a wrong guess.** Each costs 90 ms of slot time, which is more than it saves in barge-ins.
- **One queue for each pool, not each worker.** A slot frees every 3 ms in a pool and every 80 ms in a worker. The utilization at which a waiting
  clause starts rises with its lateness, so controllers that share workers reach the same lateness without a message.
- **No preemption of running clauses.** It would cost over 100 ms of slot time, to save a wait of 80.

**The price** is pauses of 1 to 2 s after a reply's fifth word, often with a filler. Only more slots or fewer calls remove them.

At 40,000 calls (`df66a7bb`, with the fourth row) p90 in the fault was still 2,086 ms, and about 1,200 in its steady part. [Other causes](full-size.md) add to the pool's there.

## Messages

A turn takes 31 messages between its controller and the workers: 12 for `tts`, 9 for `asr`, 6 for `reasoning` and 4 for the rest, of which 0.9 are probes.
That is about 3,900 a second for 1,460 calls. Each worker is a process with its own connection, and nearly all carry a deadline, so none were merged.

## Shedding

| Choice | Why |
|---|---|
| Only above 1.5 times the slots | A full pool that loses a zone must shed nobody |
| The need does not fall while the pool is full | It would become the slots divided by the calls, so every shortage would look slight |
| A silent worker's slots stop counting before it is `Down` | When most workers freeze, `Down` takes 3 s. 117 of 846 callers were then told too late |
| A small pool keeps 1.3 standard deviations free | With one slot on each worker, 90% load gave a p90 of 1,138 ms |

| From 10 s into the fault; one run each | Calls before; that fit; kept | p90 ms | Dropped | Back to 95% after |
|---|---|---|---|---|
| `pool-shortage`: `tts` at a quarter | 1,200; about 370; 318 | 651 | 0 | Under 25 s |
| `limited-endpoints`: `reasoning` at a half | 1,000; 500; 464, then 534 | 854 | 0 | About 15 s |

A pool between two thirds of the need and all of it sheds nobody, and stays slow until calls have ended. With `reasoning` near that edge, p90 was 1,563 ms.

## Without a fault

`peak` with 2,000 calls refused none, at a p90 of 648 ms with `tts` 76% busy. `cancellation-storm` refused none either, where it had refused 5%,
but its p90 rose from 713 ms at `4e9e2e43` to 744 (goal 670). The first words come 25 ms later there, and a turn makes 7% more `reasoning` requests before hedges.
The cause was not found: the earlier deferral and hedge limits gave 738 ms, and the earlier ranking of full workers 741. The dialogue changed in the same period.
