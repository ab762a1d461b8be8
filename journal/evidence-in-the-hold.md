# Evidence in the hold, and in answers

## Problem

Seven faults could give a wrong payout, a wrong value or an interruption. Most took the absence of a recognized objection for agreement.

## Fixed

| Fault | Rule now | Cost |
|---|---|---|
| "Oh", "hmm" or "please, please" in the hold paid | A turn in the hold must contain a courtesy or an approval. Interjections and fillers only accompany one. A backchannel that is no courtesy is a turn | Such a caller hears the offer again. "Yes ... please" still pays if it starts before the announcement ends |
| A recognizer's "yes" for noise approved | If the caller's speech has a pitch, an answer needs a periodic window | See below |
| `tts` without word times could omit the amount | She says or keys the amount, as on a trunk without reports | Four more words in the question, on such pools only |
| "Yes, it's uninhabitable" was stored as `true`, and "anything but a flat" as `flat` | Every further word must be padding or the prompt's | "No, it's uninhabitable" is asked again too |
| A bare "no" after a read-back answered the next question | If it can answer that question, the agent asks whether the read-back is right, and a yes then applies it. Otherwise it is a denial | One turn for a caller who says only "no" there |
| "No, and the same goes for the kitchen" at her own offer let another phone's deferred payout be sent | A refusal concerns only its offer if the grammar knows all its words | More deferred payouts of shared policies go to an operator; not measured |
| The language-model agent started inside a number | Its `number_length` is 10 by default, as the claims agent's is | A turn that ends in a shorter number waits over 4 s |

An earlier fix listed "oh oh" and "ah well" as objections, and missed the single "oh". That list is deleted.

A fourth blind set and probes by another model then found faults in these rules and older ones:

| Fault | Rule now |
|---|---|
| "It's all right, thanks" cancelled a payout, because the agreement "it is" and the courtesy "all right" combined | "It is" agrees only at the end, or beside a yes or thanks |
| "No, we still live there" was `false`: function words and the prompt's words can reverse an answer too | A yes or a no stands alone, or starts a statement of the same polarity in the present tense |
| "I'll wait", "oh, I see" and "okay, well" kept the approval | The first two are no courtesies, and a turn must not end in an interjection |
| "I accept 4300 euros" approved 4300 pounds | An answer must not name another `unit` than the terms |

The 2,071 harmless conversations have 289 extra questions, against 287 before all these changes.

### Telling a word from noise

The pitch of [the check for other voices](bugs/bystander-approved.md) needs four of seven windows to agree, and only 48% of single spoken digits have one. So its absence cannot mean noise.
`has_vowel` needs one periodic window. These are the shares that pass, for 3,000 digits by the six men of the Free Spoken Digit Dataset, and 1,000 synthetic bursts of 0.2 to 0.8 s of each noise:

| Windows, largest difference | Digits | Worst speaker | Digits at 10 dB SNR | White noise | Brown noise | Noise with a 130 Hz wide resonance |
|---|---|---|---|---|---|---|
| 7, 0.2 (the pitch's) | 93.3% | 75.6% | 90.6% | 0 | 0 | 0 |
| 28, 0.25 | 96.6% | 83.8% | 95.8% | 0 | 0.4% | 1.9% |
| **28, 0.3** | 97.8% | 88.4% | 97.7% | 0 | 1.2% | 8.3% |
| 28, 0.4 | 99.0% | 94.4% | 98.9% | 0 | 8.3% | 57.3% |

The threshold was chosen on these same samples, and no recorded noise was tried. All 94 of Asterisk's digit prompts, by one woman, pass. A rejected caller is asked for the key.
A periodic sound near her pitch and level, such as a bark, still passes, like a bystander. Scripted audio has no pitch, so benchmarks do not exercise the rule.
The claims agent's own confirmations do not have it.

## What no listener can tell

| Issue | The two cases that look the same | What a rule would cost |
|---|---|---|
| A yes that is qualified after 2.2 s | Until she speaks, her audio is that of a plain yes, and every wait has a longer pause | Every claim opens later by the added wait. Kiara has about 2 s left of her 55. Her words are filed, and the payout needs its own confirmation |
| An objection from another phone, on a shared policy, beside her own new claim | "Better sit on it until Monday" and a stranger's detail differ only in meaning | Counting every call with free speech stops every deferred payout of a busy policy, which the design requires to be sent. So she is told to object from the same phone, and an objection that the interpreter recognizes counts |
| An ironic "oh, great" in the hold | Its transcript is that of a pleased caller | Asking again after every courtesy, which adds a turn for each caller who thanks the agent |
| A synthesizer that says other words, with plausible word times | Its response equals a right one | Recognizing the agent's own audio doubles the load on `asr`, and then trusts that server |
