# The length of the claims agent's replies

## Problem

The confirmations raised the mean reply on `peak` to 17.6 words. At 4,000 calls the `tts` pool was 79% busy instead of 70%, and 3% of attempts were refused.
The benchmark requires a mean of at least 14 words on every workload.

## Changes

The gains are estimates from the share of each reply among a call's 7.1 measured turns.

| Change | Words in the mean |
|---|---|
| The list of options follows every fourth detail, not each claim | -1.2 |
| "Anything else?" for "Is there anything else?" | -1.4 |
| A shorter acknowledgement of a detail, statements and announcement | -3.2 |
| Safety advice after words that could describe an injury | +3.2 |

`kiln bench --calls 300` with one seed gave 15.4 words, and 1,945 ms of `tts` slots a turn instead of 2,184. The later [hold of a yes](held-yes.md) adds about 0.4 words.

## What stands in the way of 14.2

A short call is mostly confirmations of about 28 words, and a long call is mostly details. So the mean of long calls bounds the reply to a detail from below,
and `peak` could reach 14.2 only if replies grew with a call's age, for no reason but the measure.

## Injuries

A word list found no injury in "he's gone a funny colour". The list is now inverted: it has the words that cannot describe one, and any other word brings the advice.
A missing word costs six spoken words, not a missed injury. Putting "everyone is safe" into the claim's statement was rejected, because it covers no later turn,
and a caller in an emergency would hear ten digits first.

## Dropping the repeated advice

The advice followed nearly every detail, and `peak` had 15.9 words. It now follows only a turn with an unknown word that mentions a person, or no property. That removed it from about 58% of
the benchmark's details. The cost is that an injury in a sentence about property, with nobody named in a way that `person` knows, gets only the greeting's advice.

| Wording | `peak` | Others |
|---|---|---|
| Before | 15.9 | `long-calls` 14.9 |
| Less advice, options after the 4th and then every 2nd detail, "Thank you, I'm adding those details." | 15.6 | `long-calls` 16.4 |
| "I'm adding that." | 14.1 | `slow-callers` 13.8, a short run of `growth` 13.7 |
| "Thank you." before "What happened?" (shipped) | 14.3 to 14.4 | `slow-callers` 14.0 to 14.2, `long-calls` 14.2, `surge` 14.4 |

The last row is from `measure_turns`, with two seeds each. The options are more frequent because long calls would otherwise fall under the required 14 words.
So the floor, not the dialogue, now sets the load of `tts`: any further trim of one workload must be given back in another sentence.

"Found that policy." in place of "Thank you." gave 14.5 and 14.2. It was not kept: it shifts the call against the television of the test
`sound_that_begins_during_a_reply_interrupts_it_at_most_once`, which then fails. The cause of that sensitivity was not investigated.
