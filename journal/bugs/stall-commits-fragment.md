# A stall in a sentence committed its first half

**Found by** an independent test of the SIP gateway, by a model. RTP stopped for 8 s inside a sentence. The agent opened
a claim with the fragment and spoke over the caller.

**Cause.** After 5 s without packets the gateway logged silence, even for a source that sends its silence and had
stopped in speech.

**Fix.** That time is logged as loss, which ends no turn, for up to 15 s. Comfort noise, a key or a complete sender
report still make it silence. The limit is for a source that only begins to suppress silence. One that has sent 3 s of silence and never
paused gets 70 s, which is beyond the media timeout.

**Cost.** A source that has sent 1 s of silence and later stops directly after speech waits 15 s for a reply, not 5 s. A
stall whose packets all arrive is a gap.

**Test.** `stall_of_a_continuous_source_in_speech_is_a_loss`, `stall_in_speech_is_a_loss_until_the_media_timeout_if_the_source_sends_all_its_silence`.
