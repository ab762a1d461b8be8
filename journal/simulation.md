# What the simulator checks, and which faults it draws

## Problem

The bugs that lose a word or pay twice need several faults within milliseconds of each other. Runs
of real processes reach few such orders and cannot repeat one. A simulator can, but passing seeds prove
little until it is shown to fail on wrong code.

## Design

The whole controller, client, replica and worker run, and exchange their encoded messages. Simulating
only the log would be faster, but the first real bug lay between the log, the archive and the call.
A seed costs about 0.2 s of CPU. Connections deliver in order or close, because the protocols rely on
TCP; loss is a retransmission delay, and reordering happens between connections and lanes.

## What the first 600 seeds found

| Seeds | Symptom | Cause |
|---|---|---|
| 7 | `words_lost` | A real bug. In an archive outage, a replica answered a new owner's read with only the frames in its memory, so the open turn lost acknowledged words. The read is now retried |
| 8 | `stale_audio` | The checker timed a takeover without a client by the last logged frame's clock, which was before audio that had played legitimately |
| 2 | A dropped call | A simulated caller's response delay exceeded the agent's prompt interval, so she never spoke |

## Planted bugs against three versions of the schedule

Failing seeds for each bug. The product changed a little between the runs too.

| Bug | A: of 600 | B: of 600 | C: of 400 |
|---|---|---|---|
| Acknowledging before the sync | 11 | 9 | 3 |
| Reading without fencing | 24 | 29 | 10 |
| "Absent" after a restart | 21 | 12 | 45 |
| Copied records take the new term | 3 | 0 | 12 |
| A dead incarnation's vote | 3 | 0 | 26 |
| Incarnation sets ignored | not run | 0 | 4 |
| Term in the idempotency key | 551 | 544 | 363 |
| Hold timed by the clock | 0 | 16 | 13 |
| No stamp check in the client | 17 | 12 | 4 |

- **A:** uniform fault times, a random subset of fault kinds for each seed, and faults triggered by
  payouts, takeovers and restarts. 10,000 seeds passed, yet it missed the hold bug, which needs the
  caller's audio to stall between the commit and her "wait".
- **B:** adds that stall, which caught it, and bursts of faults. The guess was that bursts would find
  log bugs sooner. They did not: two bugs went from 3 seeds to none.
- **C (kept):** half of the log seeds stall each link between controllers and replicas at a different
  time while one replica loses its disk. It also adds the `log_incomplete_term` check, which accounts
  for 8 of the 12 seeds of its bug. The cost is fewer whole-cluster power losses, which the first bug needs.

## Internal invariants

The promises are defined at the edge, but the client's resends and the third replica hide most log
bugs from it. In run C, the history checker alone caught the missing fence in 1 seed instead of 10, and
missed the early acknowledgement and both incarnation bugs. So the simulator also compares, after each
step, what a writer regards as durable with what the replicas hold.

The weakest detection is the client's stamp. `stale_audio` fired in 2 of 600 seeds in A and B, and in none
of C's 400; `talk_overs` catches it instead.

## Rare failures on carrier calls

Every change reshuffles the seeds, so 10,000 passing seeds say little about a rate near 1 in 10,000.
`--stress-gateways` finds the same kinds over ten times as often.

| Commit | Default seeds | Failed |
|---|---|---|
| 54a6eee | 13,500 | 11 |
| ead3cd8 | 20,100 | 5 |
| 646c257 | 24,200 | 4 |
| The last build, with one merger change that was not kept | 36,000 | 10, none below 13,453 |

Six of the last ten are positions of late frames. The merger infers them from audio digests and arrival times, and each
added rule fixed a few seeds, while the stress rate stayed near 1 in 200. The carrier's RTP numbering would give the
positions directly. A rule for outstanding moves was reverted, because it misplaced delayed successors.

The stress seeds also found two wrong payouts: "I would like to settle the claim" approved an offer, and a claim
was paid on the wrong policy. Both are fixed.

## Coverage at `053486f1` and `ce0eb56`

At `053486f1`, **3 of the 13,437 seeds from 98000000 fail**: 98010363 with `no_progress`, 98011584 with `words_lost` and 98013436 with `talk_overs`.
About 5 in 1,000 fail with `--stress-gateways`, and 1 in 1,000 with `--noisy-machines`.
The counts below are of commit ce0eb56, where a seed takes about 0.2 s of one core. It checks
59,900 calls and 77 million caller frames. Each of the 19 faults occurs in at least 2,300 seeds.

| Event | Count | Seeds |
|---|---|---|
| Takeover | 166,769 | 9,674 |
| An old owner is fenced | 21,952 | 6,239 |
| An orphan is adopted | 5,249 | 2,606 |
| A replica recovers a call | 128,584 | 9,089 |
| A crash during a disk write | 7,798 | 4,935 |
| A replica finds a call's tombstone | 86 | 65 |
| The client's fence drops a frame | 507,284 | 7,216 |
| An applied payout is sent again | 2,469 | 1,952 |
| A payout is parked | 1,062 | 1,007 |
| A call is dropped (never in `SingleZone`) | 2,082 | 932 |

## Results of the planted bugs

`testing/kiln-sim/planted-bugs/run.sh 400` uses the seeds that CI runs. At commit ce0eb56:

| Bug | First failing seed | Failing seeds | First check |
|---|---|---|---|
| Acknowledging before the sync | 213 | 4 | `log_no_quorum` |
| Reading without fencing | 0 | 25 | `log_two_owners` |
| A restarted replica answers "absent" | 9 | 46 | `log_no_quorum` |
| Copied records take the new term | 38 | 8 | `log_incomplete_term` |
| A dead incarnation's vote counts | 9 | 32 | `log_no_quorum` |
| Incarnation sets are ignored | 46 | 2 | `log_no_quorum` |
| The term is in the idempotency key | 0 | 358 | All three `actions_` keys |
| The hold is timed by the controller's clock | 16 | 62 | `actions_uncommitted` |
| The client ignores a frame's stamp | 67 | 6 | `talk_overs` |

In the gateway and the media paths, with `--stress-gateways --seeds 100` at commit 3083c00, apart from three seeds
that fail without a patch.

| Bug | First failing seed | Failing seeds |
|---|---|---|
| A copy is not deduplicated | 1 | 53 |
| A retired source ends before reading its socket | 5 | 7 |
| A retired source drops unacknowledged frames | 7 | 15 |
| The log closes before its sources have ended | 3 | 3 |
| A stream that a redirect stopped is a hang-up | 6 | 4 |

These seeds do not catch a gateway without a lease; the model and the client's tests do.

Any change in behaviour changes which seeds fail.
