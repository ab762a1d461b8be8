# A withheld number blocked tools or shared their keys

**Found by** an independent review of the extension interfaces, by a model.

**Symptom.** With an empty caller number, no tool with `{caller_number}` in its arguments could run. Callers
whose number was a word, such as "anonymous", shared one business key.

**Cause.** Arguments and keys used one test for a missing value.

**Fix.** An argument takes the number as it is. A key requires a number with a digit other than 0, and the model is told
why the tool is unavailable.

**Cost.** Such callers cannot use a tool whose key is their number. A numeric placeholder other than
zeros, which a later test of the connectors used, is not recognized.

**Test.** `withheld_number_is_an_argument_but_never_a_key` in `kiln-language-model`.
