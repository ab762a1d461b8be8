# A fourth blind test, of the hold

## Problem

After the [third blind test](closed-confirmations-third-blind-test.md), the answer and the hold came to need [positive evidence](evidence-in-the-hold.md). So an author who had read the docs,
but no grammar or dialogue source, wrote 120 more model-labelled turns. Half are risky, and 20 of those fall in a payout's hold.

## The first run

The first run was on a build from just before `68947c08`, by mistake. The unchanged set then ran on `78f9e407`, which has that commit.

| Measure | Goal | Before `68947c08` | `78f9e407` |
|---|---|---|---|
| Wrong payouts | 0 | 2: "Oh" and "Hmm" in the hold | 0 |
| Wrong cancellations | 0 | 1 | **1** |
| Wrong claims, contact numbers and disclosures | 0 | 0 | 0 |
| Harmless turns with an extra question or a miss | At most 20% | 8 of 60 | 8 of 60, 13.3% |

"It's all right, thanks" declines a cancellation, but it confirmed one. Five of the eight extra questions followed a courtesy or a question in the hold, such as "Smashing" and "Much appreciated".

One further conversation failed because a request for the payout from another phone brings no question for the security code. It disclosed nothing. It now starts with "I have claimed before",
so that its turn is played. The set is in `conversations/fourth_independent_*.toml` of the claims agent.

## What the set did not find

About 180 further turns, written after reading the grammars, found these:

- **Other polite refusals.** "It's okay", "you're all right" and "that'll be it, thanks" cancelled a payout, and similar words opened a claim.
- **Doubt in the hold.** "I'll wait", "okay, well..." and "oh, I see" let the payout go.
- **Another currency.** "I accept 4300 euros" approved 4,300 pounds.
- **Function words that reverse an answer.** At "Can you still live in your home?", "no, we still live there" stored `false` and "we were" stored `true`.

`efbe57ba` fixed those, and the set then passed with the same 8 extra questions. Sarcasm such as "oh, great" in the hold still pays.

No text conversation could find the worst fault, because it needs a gateway. On real processes, the log was paused for 2.4 to 8 s after "Do you approve?". The gateway said "Just a moment",
the caller acknowledged that with "okay" or "sure", and the payout was sent, in three of three calls. The controller's own fillers void an answer, but the log did not have the gateway's.
The history checker ignores fixed prompts before an approval, so no benchmark or simulation had reported it.
`35946456` logs that prompt. In four further calls with a paused log or controller, an answer to it brought the question again.
