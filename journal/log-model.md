# Model-checking the call log

## Problem

The simulator samples schedules, and the known bugs of this kind of protocol need 20 or more steps in
one exact order. `kiln-log-model` checks every order for one call. It was written from `kiln-log`'s
source, not from the design, because the two differ: the code has one term for a whole log instead
of one for each record, and keeps a replica's votes while its incarnation set grows.

## Making the search finish

Two terms and one replica restart:

| Model | Result |
|---|---|
| A writer keeps a vote from each replica; each term appends an entry and a close | Stopped after 100 s on 8 cores |
| A writer keeps only the earlier vote of its next quorum | Stopped after 25 s |
| Slots sorted by symmetry; a rollback undoes the last write instead of restoring a snapshot | Stopped at 7.6 million states, still growing |
| Each term appends one entry | 1,843,299 states in 16 s on 4 cores |

[Clean stops](clean-restart.md) came later. With two restarts the last model has 224,772,604 states, which took 13 minutes on 8 cores. Neither
bound has a violation. Three terms, and the three restarts of a total power loss, were not searched;
only the simulator and the log's seeded tests cover them.

## What went wrong

- The first counterexample was a bug in the model. Sorting the slots did not renumber the set of
  peers that had answered a recovery, so a replica read one peer twice.
- The test that omits the tombstone check needs two restarts and ran for minutes. It now replays its
  counterexample.
- Stateright's random walks failed to reconstruct their own paths, so they are not used.

## What it found

The search found nothing in the protocol, but reading the code for it did. If a replaced machine's
old process was still running, it merged its successor's incarnation id, so its votes counted again.
A replica that learns of a new id for its own slot now starts a new incarnation.

## With clean stops

One restart now has 5,357,272 states, and no violation. With two, a breadth-first search exhausted 32 GB at
93 million states, so the search is now depth first. That found no violation in 1,377,600,577 states,
and took about 40 minutes on 8 cores.
