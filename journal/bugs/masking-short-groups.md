# Bank numbers that were said in pairs stayed readable

Found by an independent test of the operator's tools, by a model. A viewer read "my sort code is seventy three and then
it's ninety two and then it's fifty eight".

## Cause
Each pair was a number of its own, and too short for a secret.

## Fix
Groups with a payment topic, within 12 words of each other, are masked if they have six digits in all.

## Cost
After a card or an account is mentioned, a run of small counts is masked too.

## Test
`payment_numbers_are_masked_however_they_are_said`. The same test of the tools found that ten digits of a card stay readable
if the claims system verifies them as a policy number. That is open: `known_issue_card_digits_that_verify_as_a_policy_are_masked`.
