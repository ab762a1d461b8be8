# The agent hung up before it had asked for late words

**Found by** the simulation (`--stress-gateways`, seed 9200738). Late frames were logged during the farewell, and their transcript followed the hang-up.
In seed 9305767 a late answer to an offer was followed by the whole reprompt delay, and the caller left.

**Cause.** An ending did not wait for the transcript of late frames, nor for the answer to "Sorry, I missed that". An open offer suppressed that prompt without repeating itself.

**Fix.** An ending waits for both. A late answer repeats the offer after 1.5 s of silence.

**Cost.** Such an ending is later by the prompt and `reprompt_delay_ms`.

**Tests.** `hang_up_waits_for_late_words_and_their_repetition` and `late_answer_to_an_offer_repeats_it_without_the_reprompt_delay` in `kiln-call`.
