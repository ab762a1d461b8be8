# Disposable log groups

## Problem
A log group was three lines of the cluster file. Hosts that an autoscaler starts and stops must form and give up groups by themselves,
with no master, and lose no call whatever fails meanwhile. Moving a replica's data would put a catch-up into every scale-in. Calls end
within an hour, so a group can instead be left to run empty.

## One table instead of an object for each group
| Option | Verdict |
|---|---|
| `groups/N` with put-if-absent, and further objects for seals, successors and finishes | A reader needs a listing and four reads a group. Two hosts can each seal the group that the other counts on |
| One table, whose every version is stored with put-if-absent | Chosen. Polling is one request, all decisions are ordered, and a number is a counter. A change costs a few requests and conflicts with others, but a group has only about ten |

## The seal is a hint, and the finish is the promise
The first design had a sealed replica durably refuse new calls. That is neither needed nor enough:

- A call that a writer opened just before it heard of the seal would have no quorum, and be dropped.
- A sealed replica must still copy a call that it has missed, so an unsealed third replica could bring one in.
- A seal on a disk is lost with the disk, and retiring deletes the disks.

So the seal only steers writers, and the model leaves it out. Safety rests on three rules:

1. A replica that has lost nothing and is empty may **finish**. It then takes no call, and writes that to the table only if the table still names its process.
2. An incarnation creates or recovers a call only after the table has named its process, or after resuming an unsealed predecessor's current disk. Its claim undoes an earlier finish.
3. A group retires once two slots are finished or were never claimed. The first process of a slot has lost nothing, which lets a group start with two.

## What the model found
`kiln-log-model restarts 2` and `handover 1`. One call; restarts with a current, intact, old or empty disk; writes to the table that land late.

| Bound | States | Result |
|---|---|---|
| One restart | 38,200 | No violation |
| Two restarts | 9,324,536 | No violation |
| One handover, whose old process keeps running | 2,015,940 | No violation |

Each of ten omitted rules breaks a property. A handover together with a restart was not searched; only the simulator covers it.

- **A wrong guess.** To recover in an archive outage, a replica was first allowed to copy a call that both peers vote on, without the table. I had a proof by induction. With two restarts
  the search found a counterexample of 19 steps: one peer answers, loses its disk and finishes before the other has the call. Rule 2 now has no such exception.
- The first model did not finish. Keeping one pending vote, sharing one bit among the first incarnations, clearing the sets after the acknowledgement and
  letting one process fetch at a time made it.

Writing the simulator's pool showed another hole: a pool reuses ports, so a peer with a stale address could take another group's empty answer for its slot's. Requests now name their group.

## What the simulator found
`kiln simulate --log-pool` passed 1,000 seeds, and 500 with `--noisy-machines`. In the next 1,500, two gateways never released a call: each resumed one after its group had
retired. Nobody was left to say that the call was closed, so the takeover failed as unavailable for ever. A first rule had only made an owner give up after 30 s without a connection.
Replicas now tell writers which groups have retired, which replaces that rule. Then 1,199 of the 1,200 seeds from 40000 passed. In seed 40165 a caller gave up in silence while her
gateway was starved and her payout was being retried; the log kept committing, and the cause was not traced.

Of four bugs planted in the code, 100 seeds caught finishing with calls (89 seeds) and finishing before recovery (1). They did not catch a restarted disk that counts as complete, or a handover
beside an unhealthy peer; only the model covers those rules.

## Which groups to form
A host that joins alone must share a group with two loaded hosts. Choosing the least loaded ones each time left six hosts with three groups, and half of the hosts with two thirds of the calls (by hand).
So a new host copies the partners of a neighbour that has too many groups, which makes that group redundant. Thirty hosts that join one by one end with one group each.

## Limits
- A handover counts as the loss of one disk. It needs both peers healthy by heartbeats of up to a second's age, so a second disk that fails within that second is a second loss.
  The old replica could instead wait until both peers have all of its entries; that was not built.
- Declared groups share the replica, the readers and the writers, but keep their slot owners and their drain. Their numbers may be used again, which a final retirement would forbid.
