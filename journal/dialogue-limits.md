# Dialogues that never end, and approvals that end too early

## Repetition

**Problem.** A caller whose line had a gap in every offer was told "please hear the full amount" forever,
because that path did not count a failed turn. Reading the other paths found more cycles: a gap in every
turn, a gap in every hold, an unclear answer to the offer, a refused read-back and a restarted number.

| Option | Why not, or why |
|---|---|
| Count a failure on every such path | The next path can forget it too. In the cycles of the hold and the read-back, a successful turn also resets the count |
| Count gaps among the four failed turns | Not built. A few gateway faults could then transfer calls that would have recovered |
| Count the questions since the agent was last idle, where the reply is composed | Chosen, with a limit of eight. An answer to nothing that she heard also counts as a failed turn |

Dictating a number digit by digit must not count. The first version compared the number's length after `*`
had cleared it, so `* four one` repeated forever. The test of all pairs of turns found that.

A second model's review found two transfers that came too early: the questions before the claim opened counted
against the offer, and each "yes" during a slow action counted as a failure. Neither counts now.

Requests that the agent serves, such as status questions, have no limit.

## A hang-up in the approval

**Problem.** The independent check dropped the line on the last frame of the "yes" in "yes if it is more",
and Kiln paid 8,600 pounds. The hang-up ended the turn and also released the hold. We had added that commit
to raise the [share of approvals paid](measurement-audit.md).

| Option | Why not, or why |
|---|---|
| Require a high end-of-turn score | Not built. The score is sometimes wrong, and here no hold follows to correct it |
| Require 200 ms of silence | Not built. Most pauses inside a sentence are longer |
| Park the held actions of a turn that commits after the line closed | Chosen. The order of two log records decides it, so a new owner decides alike |

This is an exception to the original design, in which any hang-up with no speech before it releases the payout.
A real "yes" with a hang-up within about 550 ms now waits for an operator. A line that drops in a longer
pause after "yes" still pays, because that looks the same as an approval and a hang-up.
