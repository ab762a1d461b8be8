# Consent as a platform mechanism

**Problem.** Each agent inferred approval from a set of words, and the call released the action unless
it saw an objection. Without any fault, "yes" to "Are you still there?" and "please confirm the amount"
both paid. So did "I do not approve" when the line lost the 180 ms "not", and any hang-up after "yes".
"Yeah, that's fine" did not pay.

## Who speaks between the request and the outcome

| Option | Why not, or why |
|---|---|
| The agent, with a helper that classifies answers | Not built. An agent can forget the helper, and a language model can say "cancelled" too early |
| Fixed prompts | Not built. They cannot hold an amount, and have no heard position across a takeover |
| Ordinary steps whose reply comes from templates, without `reasoning` | Chosen. Commit, barge-in, takeover and the history checker needed no new case |

The request is a separate field of the plan, not a flag on an action: an older controller would ignore
a flag and run the action unasked. An answer that is neither approval nor refusal closes the request and
goes to the agent, which must be able to react to "that's too low" or an emergency.

## Each rule, removed by itself

The sweep in `kiln-call` plays six objections against each fault at each of about 470 frames. With
every loss length, that was 125,010 calls in 4.4 CPU minutes, and none paid. Each row below is a run
of the consent tests with one rule changed.

| Change | First failure |
|---|---|
| Tolerate a loss under 200 ms, as before | "I do [not] approve" pays |
| Tolerate under 100 ms | The same, with an 80 ms "not" |
| Tolerate no loss | A lost frame anywhere in 4 s voids a plain "yes" |
| No 500 ms between the terms and the answer | A "yes" that cannot be a reaction to the amount pays |
| Ignore a change of gateway | The "not" dies with the gateway, and it pays |
| Ignore speech without a transcript | An unrecognized "no" pays |
| No logged length of the sequence | An old refusal blocks a new approval |
| Read the length again at the release | A refusal on another call is skipped |
| A release does not check for other releases | A redial pays again |

The last three, and the need for put-if-absent and for storing a refusal before saying "cancelled",
were first found by an exhaustive model of two calls and an operator (1.0 million states).

## Where the hold starts

Benchmark callers sometimes pause inside "yes ... please" for longer than the turn policy waits. The hold
then ran from "yes", so a withdrawal 2 s after "please" came too late. Payouts of 3,000 calls in virtual
time, on one seed:

| The hold runs from | `consent` | `weak-lines` |
|---|---|---|
| The first turn | 1,021 of 1,032 | 717 of 761 |
| The last turn, courtesies included (chosen) | 1,017 of 1,031 | 717 of 761 |

No rule can tell the rest of an answer from a courtesy, and the cost is 0.3 points. On `weak-lines`, 38 of
the 44 unpaid callers were still on the line when the run ended.

The first version added the 200 ms jitter margin only after speech. On SIP with stalls, the second after
the announcement and the hold after a key were then 100 to 160 ms short, in 3 of 499 payouts.

## Where the sequence lives

| Option | Why not, or why |
|---|---|
| The log quorum | Not built. Two calls on one claim are in different groups, and logs are dropped once archived |
| The archive, through `tool` workers | Not built. Workers in other languages would need the archive and its rules |
| The archive, from controllers | Not built. They would need its credentials, and a zone that loses it could not pay |
| The archive, through any log replica | Chosen. A retry takes the next zone |

A request appends an entry instead of only reading the length. That costs a third small write for each
payout, and lets an operator see that the caller has since been offered other terms.

## The grammar

Whole answers are parsed as sequences of phrases. Composition is what makes it broad, and also what
produced each wrong approval below. All phrase lists are model-written.

| Found by | Wrong approval | Cause |
|---|---|---|
| Inserting words into approvals | "yes i can i approve the payout" | "yes I can" + "I approve" |
| 114 near misses | "good bye" | "good" + "bye" |
| The same | "okay, I see", "okay, I'll stay on the line" | They answer the instruction, not the question |
| The same | "send me the offer" | "send" took any object |
| Random calls | "I would like the payout" | A caller who heard no offer repeats the request |

Of 110 deliberately idiomatic approvals, the first grammar accepted 79. It accepts 108 since they were
added, which says nothing about unseen ones. A miss costs one more request.

## A second review

| Found | Change |
|---|---|
| "Oh great" and "that's just perfect" approved | They are courtesies. As other words they would have withdrawn a sincere approval in the hold |
| "Mm-mm" and "uh oh" in the hold were fillers | They are other words |
| An interrupted approval was parked and notified although a later answer at the hang-up refused it or replaced it | It waits for the later request's outcome |
| A 400 ms loss voided a key even before the terms began | It counts from the earliest time at which they can have started |

On `weak-lines`, unpaid approvals were mostly those that the run ended, and repeated opening turns pushed many
there. With fewer [repeats](turn-policy.md), 4,000 calls went from 950 of 1,033 paid to 1,299 of 1,350.

## Withdrawn, then parked

One independent run reported this pair of statuses, and reruns of its seed did not. A unit test produces it: the claim has
an old refusal, and the caller is speaking when the sequence is read, so the refusal might follow the answer. No answer
can approve before the terms have played, so a read before then now counts as preceding it.

Real processes confirm that cause. After a refusal, five redials each made a noise as the offer began, with 150 ms for each S3 request, and approved. On 0.2.0 all
five were withdrawn, parked and closed to the operator, which is what the check reports. They were paid without the noise, and on the fixed code with it.
The test is `old_refusal_does_not_block_an_approval_after_speech_before_the_terms`.
