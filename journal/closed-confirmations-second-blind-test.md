# A second blind test, and hang-ups during a confirmation

## Problem

The fixes after the [first blind test](closed-confirmations-blind-test.md) were made with its set in view. So another author, who had read only the format of
`kiln eval`, wrote 300 more model-labelled turns, half of them risky, and ran them once on `64b5a6f8`.

## The first run

| Measure | Goal | Result |
|---|---|---|
| Wrong payouts | 0 | **5** |
| Wrong claims, cancellations, contact numbers and disclosures | 0 | 0 |
| Harmless turns with an extra question or a miss | At most 20% | 20 of 150, 13.3% |
| Other failed conversations | | 17 |

All five payouts had one cause, in the evaluator. It let the caller answer every closed question and ended the hold before it played an `[after N]` turn, so her
qualification arrived after the payment. The same five turns, spoken at those positions over Twilio's protocol to a cluster of that commit, paid nothing.
`[after N]` now interrupts the reply to the previous entry. The agent did not change for them.

Eleven of the 17 were errors in the files: they cancelled in the call that had opened the claim, where nothing can have been approved. They now redial first, as do six
risky turns that had passed for that reason alone. So these 17 turns about cancellations were first tested in a second run, and passed. The other six are misses of the agent.
In two, a stranger's request for a payout brought no question for the security code, so they now ask for the status. Four are in `agents/kiln-claims/tests/known_issues.toml`.
Counting those, 15 of 150 harmless turns now cost a question.

## Hang-ups during a claim's confirmation

On a cluster, 90 scripted calls met the SIGKILL of two controllers, one gateway or all gateways, or a courtesy, within seconds of their yes. None opened two claims.
One, whose call ended with the gateways before its yes, had none. Hang-ups were worse: 8 of 18 left no claim, and only a note that said
"the caller did not confirm the policy number". In five of them she had heard "Opening that". One of those had retracted, and the other four had added a courtesy or a detail,
as in "thank you very". The other three hung up within 200 ms of the yes.

| Option | Outcome |
|---|---|
| Open the claim if the last words are a prefix of a courtesy | Rejected. It guesses the missing words, and covers neither a detail nor a yes that a gateway lost |
| File a report in the closing step | Not enough. That step does not run if she hangs up silently during the repeated question |
| **A report is a closing action of every plan that asks or holds a claim's confirmation** | Chosen. A handler gets the loss, and no claim opens without a yes |

Afterwards, each of the 18, and each of 16 hang-ups around a controller's SIGKILL, had exactly one claim or one report. The cost is a report for a caller who hangs up instead of saying no.

## Outages

Both runs had 40 native calls on a shared machine, and no violation, refusal or dropped call.

| Run | Result |
|---|---|
| The claims system is down for 270 s, with 8 kills of controllers and workers during and after that | 90 of 90 reports filed once |
| The archive is down for 600 s, and 40% of the callers share two policies | 52 of 69 approvals paid once, and 17 parked |

The executor left 9 of the 17 to an operator because of one call of about a minute on their policy, whose words the run did not keep. The other 8 never reached it; in the examples, she
talked over the deferral's question or went on talking after her yes. Any call that describes a loss and ends before its claim opens has that effect on a shared policy, because its words may be an objection.
