# An account number was readable after "the claim it is"

**Found by** an independent test of the operator's tools, by a model. "Account" was over 12 words earlier.

**Cause.** A keyword that ended the previous clause counted as the number's introduction.

**Fix.** Once a card or an account has come up, only a name introduces a harmless number, as in "claim number" or "my mobile is". Other wording still passed, so a number of an account's eight digits is masked after any keyword, unless a label has it.

**Cost.** More references are masked in such calls.

**Test.** `after_an_account_came_up_only_a_name_explains_a_number`.
