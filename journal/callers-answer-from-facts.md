# Simulated callers answer confirmations from facts

**Problem.** Every claim and payout now needs a closed confirmation. A caller who always says yes would pass any test, and one who reads the
agent's state would hide a wrong statement.

**Design.** `kiln_claims::caller` parses the words that she heard and compares them with her facts. `kiln eval`, scripts, spoken calls, the benchmark
and the simulator share it. Each turns the answer into its own kind of speech. The Python checker has its own, because it shares no code with Kiln.

| Choice | Alternative | Why |
|---|---|---|
| A script's confirmations use no turn | A "yes" turn for each | Earlier scripts keep working. "Yes, I approve" must not be spent on the question before the offer |
| The checker judges a claim by her policy and her one loss | By whether she confirmed it | It then does not depend on the dialogue, and catches a confirmation of the wrong thing |
| An RTCP report counts what crossed the modelled line | What reached the socket | The line's delay and loss are exactly what a report is evidence of |

## What it found
- "Yes [1.8 s] that's right" to the payout's confirmation paid: the offer played in the pause, and "that's right" approved it. That phrase now approves only after "yes".
  A second plain "yes" after the terms would still pay, and no listener could tell it from an approval.
- A caller who needed every word of a 28-word statement asked for a repetition in 28% of the turns of `weak-lines`.
- She hung up at the first stutter in an announced transfer. She now waits 2 s.

## Wrong guesses
- Any transfer but after a goodbye was a drop. The agent now transfers after an objection, which failed 19 of 200 seeds. The first fix also required the
  payout's outcome in that reply, which a late objection does not get.
- The fault tests' durations could stay. With two more exchanges before an offer, the simulator's approvals fell from 364 to 215 in 200 seeds, and the
  independent run had no payout over SIP. Fault periods are now 10 s longer, which gives 260. The independent run has 110 s instead of 75, and 48 callers
  instead of 36. A quarter of the calls are plain, so the others are as many as before.

## Open
Two simultaneous runs of `run_check.py --seed 1 --callers 60` on three busy cores each had one Twilio call that was redirected twice after its gateway paused. In the
one that was examined, the second redirect came 140 ms after the first. A run by itself did not. The cause is unknown, and no run of 45 callers showed it.
