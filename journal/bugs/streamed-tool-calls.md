# The language-model agent dropped streamed tool calls

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** The caller heard "I am opening your claim", and no tool ran, if the call had an index other than
0 or shared its index. After two invalid calls with text, the apology was missing. The model's history also
lacked its own `transfer_call`, so a later result step contradicted the transfer.

**Cause.** Only the deltas with index 0 were read, into one call. Endings were not recorded.

**Fix.** Calls are accumulated by index and id, and every valid one is planned. The model is told of the
others, and an ending does not run beside one of them. Endings enter the history, and a result step during an
ending asks for nothing. Sending `parallel_tool_calls: false` was rejected: a server may refuse or ignore the
field, and `options` can add it.

**Cost.** None.

**Test.** `every_streamed_call_is_planned`, `invalid_call_after_text_gets_the_apology_and_no_ending` and
`result_step_sees_the_transfer_and_requests_no_consent` in `kiln-language-model`.
