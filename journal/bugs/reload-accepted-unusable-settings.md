# A reload accepted settings that failed every call

**Found by** an independent test of the operator's tools, by a model. `claims.url` with a trailing space passed `cluster check`, and every lookup then failed. A certificate with another one's key stopped the working console.

**Cause.** The check read only the URL's prefix, and never loaded the console's files.

**Fix.** It parses the URL, checks the token, and loads the certificate where its key is present. A reload on the console's host always loads it.

**Cost.** None. **Test.** `settings_that_would_fail_at_their_first_use_are_refused`.
