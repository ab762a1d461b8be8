# Four small security faults in the operator's tools

**Found by** an independent test of the operator's tools, by a model.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A token with a damaged document could not be revoked | The console had cached it, and the command could not read its name | A revocation or addition revokes every damaged document | `operator_with_a_damaged_document_is_revoked` |
| Concurrent additions of a name left two tokens | Each deleted and then wrote | Each also keeps only the newest after its write | `concurrent_additions_of_a_name_leave_one_token` |
| An export kept an existing file's mode | The mode applied only at creation | It is set before the write | The tests of released data |
| A key in `traces_url` was logged | The error had the URL | The conversion to `Error` removes it | `request_error_omits_the_url` |

**Cost.** The older of two concurrent additions prints a token that does not work, as if it had been replaced.
