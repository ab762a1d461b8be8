# Card and bank numbers stayed readable and audible

Found by a model's reading of the code. "my bank account for the claim is 12345678", "737 on the back of my card", an
IBAN with spaces, the keys `accountNumber` and `account_reference`, `{"account":{"id":…}}`, and a number that a
hang-up cut off.

## Cause
The last keyword decided, keys were split only at punctuation, nested JSON lost its key, and audio without a
transcript was taken as harmless.

## Fix
A payment keyword applies to every number near it, and a harmless one only to the number that it introduces. Keys are
split by case and inherited. Unexplained long numbers in tools' JSON and unknown ones in partial transcripts are
masked. Audio without a whole transcript is silent, except where an approver must review it for a withdrawal.

Masking every unexplained number from three digits was rejected, because it hides prices and addresses in every call.
That applies only once a card or an account has come up. Digits recognized as other words stay readable, and recall on
real speech is unmeasured.

## Cost
More harmless numbers are masked. The search index is rebuilt once, to drop labels that are now masked.

## Test
`masking::` in kiln-admin's unit and integration tests.
