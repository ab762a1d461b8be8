# The benchmark excused late notices of a shedding

**Found by** an independent review of the checks, by a model.

| Rule | What it hid | Change |
|---|---|---|
| A notice within 4.5 s of her last sound | Dead air in an earlier pause, if she then spoke again | The notice must come in the first such pause |
| A shed call's open turn is not unanswered | Any wait, as long as fillers played | The notice must start within the turn's 10 s |

`disk-shortage` at 100 SIP calls still passes both: 72 calls shed, none dropped, and all 34 turns without a reply excused.

**Open.** `talk_overs` allows a notice right after a finished turn, but the gateway cannot tell one, and waits 4.1 s. The benchmark accepts that.
