# A card number in late speech was readable

**Found by** an independent test of the gateways, by a model. A viewer read it from a call's events, two digits at a time.

**Cause.** Short parts of a secret are masked by their position, which an event has under another key.

**Fix.** The mask reads that key.

**Cost.** None.

**Test.** `late_speech_event_is_masked_by_its_position`.
