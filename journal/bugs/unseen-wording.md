# Unseen wording paid wrongly

**Found by** every independent test of payouts, by a model. "Yes it's the owner" confirmed the policyholder, "it's on my car policy" was paid on the
first policy, "not the first one" selected the first claim, and "I have already been paid" got an offer.

## Cause

Each consequence followed unless the turn matched a list of objections, and each fix had lengthened a list.

## Fix

The lists now name what is harmless, so an omission costs a question.

| Consequence | Needs |
|---|---|
| An answer confirms the number, holder or account | The whole turn consists of agreements about that subject |
| An offer follows | Each turn since the claim opened was about the loss, or had only neutral words and known requests |
| An offer is repeated, an unsent payout goes on, a further claim is offered | The same, for each clause |
| A claim is selected | Each word is a reference, its exclusion or part of the request |
| A "yes" opens a second claim | The rest says when or where it happened |
| "That's it" hangs up | No question is open |

## Measurements

The turns in `agents/kiln-claims/tests/claims/turns` are model-labelled, by the author of the fix, and about half are adversarial.

| Set | Turns | Wrong, before | Wrong, first run after | Needless questions, before | Needless questions, first run after |
|---|---|---|---|---|---|
| `first`, used for development | 577 | 238 | | 7 | |
| `second`, written before the fix and held out | 277 | 115 | 7 | 10 | 11 |
| `third`, written after the fix | 382 | 128 | 39 | 11 | 68 |
| `fourth`, written after the fixes for `third` | 145 | 41 | 8 | 1 | 19 |
| `fifth`, only remarks, written after the fixes for `fourth` | 50 | 17 | 5 | 0 | 10 |

The last three are the fair estimates, because the author remembered `second` while writing the word lists: 20-30% of the wrong consequences remained on new
wording, and a third of new harmless remarks cost a question. Each set was then used for development, so the test's own counts are lower.

Most wrong turns in `third` had a word about the loss beside the objection ("the builder's insurers are paying"). So words about insurance and payment need an explanation
in any clause. In `fourth`, 13 of 30 harmless remarks cost a question. A list of everyday words, used only before an offer, left 10 of 30 in `fifth`.

## Second fix

One word about the loss still excused a whole turn, so most remaining objections had one: "the housing association has covered the kitchen".

| Turn about the loss | Now |
|---|---|
| Has any unfamiliar word | The offer starts with its assumptions: own loss, own policy and its number, the account on file. This adds no turn |
| The same, after an offer or an approval | A question |
| Refers to money, insurance, the caller's role or the loss's truth, or leaves the loss with "but" | A question |
| Has an unfamiliar or public subject, and nothing that ties it to the caller | The loss is read back before its claim opens |

| Set | Turns | Wrong, before | Wrong, first run after | Of those, without the assumptions | Needless questions, before | After |
|---|---|---|---|---|---|---|
| `sixth`, used for development | 214 | 39 | | | 36 | |
| `seventh`, written before the fix and held out | 214 | 37 | 12 | 7 | 45 | 27 |
| `eighth`, written after the fixes for `sixth` | 96 | 25 | 22 | 7 | 8 | 12 |
| `ninth`, written after the fixes for `eighth` | 60 | 20 | 8 | 2 | 3 | 5 |

`seventh` flatters the fix, since its author remembered it. `eighth` showed that the new classes of words gained almost nothing on new wording, and led to the two rules about unfamiliar
words after an offer and in a loss's subject. A turn counts as wrong even if its offer states the assumptions.

"No, that's fine" now confirms the policy, the holder or the account, and a claim's name answers the question about which claim.

## Third fix

| Turn | Now |
|---|---|
| Mentions the loss, and has an unfamiliar word in a clause that states no loss | A question, which also asks whether the loss is the caller's and nobody else is paying |
| Follows an unsent payout, with neutral words of wish, thought, consultation or quantity ("can I have a think") | The payout is paused |
| States a loss without the caller, and with items only after unfamiliar words or another's name | The loss is read back, also if it came before the policy number |

`tenth`, written before the fix, had 25 wrong turns of 79, three of which sent a payout that the caller had taken back. It was then used for development. 26 of the 39 turns that earlier sets had marked as wrong are now right.
`eleventh`, written after the fix, is the fair estimate: of 72 turns, 17 were wrong before and 6 on the first run after. Needless questions went from 4 to 5.

## What failed

- A question for any unfamiliar word beside the loss took the first five sets from 46 needless questions to 60, until common verbs and 500 more everyday words were listed.
- The question about a loss from before the policy number was at first dropped by a goodbye, and with it the claim.
- Reading back every loss with an unfamiliar word and no first person caught "a deer ran through the patio door".
- A bag of function words as the test of a plain agreement accepted "yes that's his".
- Cancelling an unsent payout on unexplained words lost the approval for 10 of 25 harmless turns. The payout is now paused for a question instead.
- "No wait don't pay" at first counted as unexplained, which halved the payouts of `random_calls_break_no_promise_and_recover`.

## Still open

Neutral words can add up to an objection, and a sentence about someone else's loss can open a claim:
`known_issue_some_wording_opens_a_claim_or_raises_no_doubt`. Asking before every offer would close the first, but adds a turn to every call and breaks callers with fixed scripts.

## Cost

One more question in many calls with free speech, and more matching for each turn. The assumptions add 28 words to an offer, after about one harmless turn in eight. The agent's state has version 3.

## Tests

`agents/kiln-claims/tests/claims/wording.rs`, `unexplained_words_pause_a_delayed_payout_until_a_plain_answer`,
`garbled_correction_after_the_claim_opens_gets_the_number_again_before_an_offer`.
