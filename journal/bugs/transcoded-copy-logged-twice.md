# A second of speech was logged twice after a transcoded copy

**Found by** an independent test of the SIP gateway, by a model, with a copy whose frames never matched the owner's.

**Cause.** The next owner waited 900 ms for a match while the copy fed the log, and then appended all that it had received meanwhile. The copy also
stayed aligned, so each of its later frames was logged as late.

**Fix.** A copy remembers that it was mismatched when it became the feed. The frames with which its successor waited are late, and the copy is mismatched again.

**Cost.** Speech in that time is asked for again, as the gap already required. **Test.** `successor_repeats_no_audio_of_a_transcoded_copy`.
