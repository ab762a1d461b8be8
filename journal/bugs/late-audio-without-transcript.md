# Late audio was dropped silently after ten failed requests

## Found

The project's own list of limits. The log had the frames, but no transcript, and the caller was not asked
again.

## Cause

The tenth failure cleared every waiting frame without a record, and the count stayed at its limit for later
ones.

## Fix

That request's audio is logged as an unrecognized word, which makes the agent ask again, and the next audio
gets its own attempts. Endless retries were rejected, since audio that crashes a worker would crash them all.

## Tests

`late_audio_without_a_transcript_is_logged_as_an_unknown_word_and_requested`.
