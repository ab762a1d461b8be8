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
