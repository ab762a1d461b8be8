# A key that the copy lacked stopped it from taking over

**Found by** an independent test of the gateway's fixes, by a model.

**Cause.** A silent frame with a key counted as audio, which the copy's silence could not pass.

**Fix.** It passes a frame that has only a key. Such a frame also no longer matches a key of an owner that started after it.

**Tests.** `key_in_silence_that_the_copy_lacks_does_not_stop_its_takeover` and `first_key_of_a_new_owner_is_not_an_earlier_press_of_that_key` in `kiln-media`.
