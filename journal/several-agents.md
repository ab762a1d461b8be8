# Several agents and their versions

## Problem

A cluster served the one agent in its binary. The controller had that agent's prompts, the console had its
tools, and a change of its state's type failed every live call.

## Pools

The first design filtered one pool of `reasoning` workers by agent. Hedge delays, the verdict that a worker
is slow and the failure rate all belong to a pool, so a language model would have been hedged on every
request and avoided as slow. Each named agent has its own pools instead. A connection serves one agent,
and its first message declares the name, the version and the prompts.

## Versions

| Option | Result |
|---|---|
| Pin a call to its first version | Old workers must outlive the longest call |
| Send a step to any worker that is at least as new as the state | With a share `f` of new workers, `1 - (1 - f)^k` of calls have moved after `k` steps: 65% of the load on 10% of the workers after ten steps |
| Prefer the state's own version, and move on only when it has no room | Chosen, with `migrate_state` |

These were reasoned, not measured.

## A language model's keys

A business key templated from the model's arguments looks safe, but a model that varies one character pays
again. Keys therefore take only the caller's number and fields of earlier tool results.
