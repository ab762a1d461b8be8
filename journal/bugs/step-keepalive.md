# A step that spoke and then worked for 2 s never finished

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** A model said one sentence and streamed a tool call for 2.3 s. The tool never ran, and the call
was transferred. Rust and Python steps that spoke and then awaited had the same limit, and a `timeout_ms`
above 10 s had no effect.

**Cause.** After its first response, the controller fails a request that is silent for `progress_timeout_ms`,
and only words were responses.

**Fix.** The worker sends empty words every 500 ms for 10 s after a word, and for as long as a step has asked
with `Speech::extend_timeout`. The language-model agent asks for `timeout_ms` at each event. A step without
words starts only at 7 s, because its first response cancels its copies. Raising the controller's timeout was
rejected: it also covers `tts` and synchronous agents.

**Cost.** A step that hangs after a word is replaced after 12 s instead of 2 s. A lost or frozen worker is
still found by its probes.

**Test.** `keepalives_last_from_the_first_response_until_the_timeout` in `kiln-worker`,
`tool_call_deltas_complete_the_sentence_and_extend_the_timeout` in `kiln-language-model`, and
`test_step_that_waits_after_a_word_sends_keepalives`.
