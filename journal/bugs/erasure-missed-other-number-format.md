# An erasure reported completion although the caller had more calls

**Found by** an independent test of the operator's tools, by a model. They had logged her number in national format.

**Cause.** Erasure matches exactly, because a national number may be another country's, and it never looked for the other formats.

**Fix.** It names them, and exits 1.

**Cost.** Another caller with the same national number also makes it exit 1.

**Test.** `erasure_is_incomplete_while_the_number_is_logged_in_another_format`.
