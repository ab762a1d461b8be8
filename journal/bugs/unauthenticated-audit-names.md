# A command's operator passed for an authenticated one

**Found by** a review of the documents, by a model. `kiln actions resolve --operator NAME` stored the same name as that operator's token would. The evidence that `kiln actions` prints did not enter the access log.

**Cause.** Only `kiln calls` marked names and logged reads.

**Fix.** The name ends in `(command)`. `actions list --json` and a resolution log a read of each call.

**Cost.** `actions list --json` needs write access to the archive. Names that 0.2.0 stored stay unmarked.

**Test.** `execute_payout` in the tests of released data.
