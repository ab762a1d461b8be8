# A boolean parameter of a consent tool transferred every call

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** The settings passed validation, and each request for consent was invalid.

**Cause.** Templates rendered only strings and numbers, and validation replaced every argument by the number
1.

**Fix.** Booleans render as "true" and "false"; an echo of "yes" or "no" could pass for the answer. Validation
uses the literal `arguments`, so a list in the terms is refused at start.

**Cost.** None.

**Test.** `boolean_parameter_is_read_out_in_the_terms` in `kiln-language-model`.
