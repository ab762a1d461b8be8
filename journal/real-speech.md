# Real speech

The Python Whisper and Piper workers needed seven overrides and answered in 2 to 3 s. The goal was real
speech from the plain binary, at the latency of the simulated stages.

## Scheduling

An inference call cannot be interrupted, so each job is a series of steps, and a thread picks the earliest
deadline after each one. That one mechanism gives aborts, and lets a final or a first chunk pass a partial or a
later chunk. A hedge on the same cores only slows both copies, so a worker declares `max_compute_ms`.

A retried clause must have the same word lengths as the first try, so Piper's two noise inputs are 0.

Synthesis took two thirds of the CPU in a 24-call run (116 of 173 CPU seconds), mostly for sentences that every
call hears, hence the cache. Its gain alone was not measured.

## Digits

Moonshine base on 90 groups of three or four spliced digits (Free Spoken Digit Dataset, recordings 0 to 24),
exact groups, clean / with ESC-50 noise at 10 dB SNR. These ran in Python on ONNX Runtime.

| Decoding | Exact | Transcripts changed, of 49 other human prompts |
|---|---|---|
| End token forbidden first | 61 / 53 | |
| Also peak normalized | 61 / 52 | |
| Also 200 ms of leading silence | 60 / 52 | |
| Also 300 ms of trailing silence | 59 / 53 | |
| Bias 5 for numerals | 64 / 63 | |
| Bias 4 for numerals and digit words | 73 / 67 | |
| Numerals forbidden, bias 5 for digit words and punctuation | 80 / 71 | |
| The same without leading silence | 76 / 73 | |
| Punctuation biased only after a digit: bias 4 | 77 / 70 | 2 |
| Bias 6 | 80 / 73 | 6 |
| Bias 8, also for tens | 80 / 74 | 14 |

Bias 6 cut "seventy" to "seven", so the bias is 5 and does not apply when the best token continues a word.
Favouring the token "nin", for "Ninety", turned "nine two" into "ninety two" and "ninh", and was removed.

The first cluster run had no bias where it mattered: the greeting has no plan and so no expectation, and a
correction answers "What happened?". The first turn now expects digits if the agent has a `number_length`, and a
text that is mostly numbers is decoded again with bias 10.

In that benchmark three of 20 callers were paid on a wrong policy. In each, the caller
corrected the read-back, the correction was garbled, and the agent asked "What happened?" again. It now discards
the policy in that case.

## Speech or noise

Silero's highest probability in a clip, from a fresh state: lone digits 0.81 at the 1st percentile; noise 0.16 at the
median, 0.59 at the 90th and 0.80 at the 97th. The first guess, one threshold of 0.3, would have forced words out
of much noise. So under 0.5 is noise, from 0.8 is speech, and between them there is no verdict. Rejected audio is
still decoded.

## End of turn

Smart Turn needs 8 s of audio and another model. Moonshine's last character, for 60 human prompts whole / cut at
60%, was a full stop 56 / 38 times, a letter 2 / 7 and a comma 2 / 15. With prior odds of 2 those give scores of about
0.75, 0.4 and 0.2. Without any score, the policy assumes 0.3.

## Phonemes without the GPL

Moonshine's word errors in 82 synthesized words:

| Phonemes | john | ljspeech |
|---|---|---|
| eSpeak NG, noise 0.667 | 3 | 4 |
| eSpeak NG, noise 0 | 3 | 10 |
| The CMU dictionary rewritten as British, noise 0 | 3 | 6 |

## Echo

With an echo 15 dB down, none of 40 callers was paid: the agent interrupted itself. The first guess was that played
and received levels use different bands, which matters for a low voice. Changing that had no effect, and it was
reverted. Replaying a logged call through the detector alone showed two causes:

- Piper's pauses are at about -65 dBFS. G.711 rounds their echo to silence, from which the detector learned a far
  higher loss at the true delay. Received levels now count as at least -64 dBFS.
- The first 15 frames of an echo are transcribed, and were discarded only if every word matched. "Hello, Kinross"
  came back as "a lokin ross". A sound that the confirmed echo explains in full is now an echo whatever its words.

## The p90

On clean lines, 31 of 189 turns without digits waited 1.9 to 2.9 s, which are the policy's waits for the two low
scores. A flat score would remove them, but these callers never pause for long inside a sentence, so the benchmark
could not show its cost in cut-offs. The scores were kept. `real-speech-latency.md` continues from here.
