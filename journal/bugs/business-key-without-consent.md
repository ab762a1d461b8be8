# A business key without consent was not unique

## Found

An independent test of agents and tools, by a model. A tool with the claim as business key and the offer as
idempotency key paid one claim twice.

## Cause

Only requests for consent used the key's sequence, and the external system sees only the idempotency key.

## Fix

An action whose two keys differ stores a release first, with or without a hold, and a second one is a
`DUPLICATE`. Actions with one key stay as they were: the external system deduplicates them and returns the
stored result, on which agents rely.

## Cost

Such an action takes one append longer, and waits during an archive outage.

## Tests

`action_without_consent_is_unique_by_its_business_key`.
