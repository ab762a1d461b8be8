# An unclear answer ended the offer

**Found by** a model that read the code while testing payouts.

**Symptom.** In `kiln chat`, "yes that's all thanks bye" hung up unpaid, and "1" became a partial number.

**Cause.** The goodbye and the number rules ignored the open offer.

**Fix.** The agent asks again.

**Cost.** None.

**Test.** `agents/kiln-claims/conversations/compound.toml` (model-labelled).
