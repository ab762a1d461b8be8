# Voice detection

## Problem

A fixed threshold at -42 dBFS took steady noise for endless speech, missed quiet callers, and let echo
interrupt the agent. A neural detector costs 15-90 µs a frame and an echo canceller 40-150 µs, against
about 3 µs for everything else that a controller does with a frame.

## Design

- **Two decisions.** Whether to transcribe a sound needs only a low threshold; whether to yield to it
  needs a high one. So a doubtful sound costs an `asr` request, and neither a pause nor lost words.
- **Transcripts train the detector.** They say which levels are the caller's and which are background.
  The levels are logged with each utterance, because a new owner's first frame may be speech.
- **Echo by elimination, not correlation.** Correlating samples over a second of delays is too slow, and
  an envelope correlation needs training, during which the greeting breaks. A quiet frame instead rules
  out an echo at each delay where the agent was loud. This starts from the worst case, and double talk
  cannot mislead it. Neither correlator was built.

## Changes

`measure_hearing`, 60-100 calls a condition. Cells are the percentage of whole utterances of Asterisk's
prompts, the harder of the two sets. Sampling error is about 2 points.

| Change | -42 dBFS | Echo | White | Rain | Water |
|---|---|---|---|---|---|
| First version | 84 | 65 | 83 | 77 | 22 |
| Together: a lower least floor, no floor rise in speech, no levels learned from echo, and 120 ms more sound after a fade into noise | 99 | 93 | 88 | 88 | 30 |
| A slower floor, and sound from 6 dB instead of 4.8 | 100 | 93 | 88 | 91 | 49 |
| The filter bank decimated after its first stage, with a shorter minimum window | 99 | 87 | 92 | 90 | 29 |
| Echo frames keep their level and may extend a sound | 99 | 87 | 99 | 94 | 26 |
| Speech gets its own utterance, apart from the background before it | 99 | 89 | 99 | 94 | 59 |
| Echo loss learned at half the rate | 99 | 98 | 97 | 94 | 59 |

Requiring a pitch before yielding to a quiet sound raised unbroken greetings in pouring water from 53%
to 75%, and in rain from 96% to 100%. It runs only on the frames that start a sound.

## Failures

- **The assumed sound after a fade** also followed scripted words whenever one noise frame was slightly
  loud: 15.9% of `kitchen`'s turns took over 700 ms. Leaving it out after an abrupt end gave 10.4%.
- **Lowering the learned echo loss** after a loud echo frame let the caller's speech train it. White
  noise, with no echo at all, fell from 99% to 96%.
- **16-bit integer filters** took 470 ns a frame against 160 ns for floats. Decimation then gave 115-135 ns.
- **Pouring water** has bursts as loud as speech, and no threshold that was tried separated them. It
  needs the verdict of a neural detector in the `asr` worker.

## The tail of a sound

Most failures in recorded noise ended late: 240 ms of weak frames, and then the 120 ms that is assumed to
be masked. Both now share the 240 ms, except on a line with echo. It was tuned on ESC-50's folds 1 and 2.
These are the whole utterances with folds 3 to 5, for Asterisk's prompts / spoken digits, at 400 calls.

| Variant | Echo | Engines | Rain | Washing machines | Vacuum cleaners | Water |
|---|---|---|---|---|---|---|
| Before | 96.3 / 98.7 | 91.8 / 89.8 | 94.8 / 92.1 | 93.8 / 90.9 | 90.6 / 86.8 | 59.2 / 59.9 |
| Only frames that may be echo are exempt | 94.8 / 98.7 | 94.1 / 95.2 | 96.5 / 97.3 | 93.1 / 95.8 | 91.5 / 94.8 | 58.4 / 71.6 |
| **Lines with echo are exempt** | 96.3 / 98.7 | 93.2 / 94.5 | 96.2 / 96.2 | 93.8 / 94.2 | 91.2 / 91.7 | 58.0 / 65.4 |

## Results as published in `86e07242`

The detector takes about 0.12 µs a frame. These figures are for the detector alone, on 400 calls a row with a stand-in for `asr`. The caller is at
-26 dBFS, the agent at -20 dBFS and noise at 10 dB SNR. An utterance is whole if it is one segment
with both ends within 200 ms. Cells are Asterisk's English prompts / the Free Spoken Digit Dataset; the
recorded noises are ESC-50's folds 3 to 5. Most thresholds were tuned on the same recordings.

```sh
cargo run --release -p kiln-call --example measure_hearing -- --calls 400 --seed 180 CALLER_WAVS AGENT_WAVS NOISE_WAVS...
```

| Line | Unbroken greetings, % | Whole utterances, % | Barge-in p90 ms |
|---|---|---|---|
| Clean | 100 / 100 | 99.6 / 99.8 | 120 / 160 |
| Caller at -42 dBFS | 100 / 100 | 99.9 / 99.9 | 140 / 160 |
| Echo 10 dB down | 100 / 100 | 96.3 / 98.7 | 260 / 300 |
| White noise | 100 / 100 | 97.5 / 99.4 | 200 / 260 |
| Engines | 92.8 / 92.8 | 93.2 / 94.5 | 160 / 180 |
| Rain | 100 / 100 | 96.2 / 96.2 | 160 / 180 |
| Washing machines | 96 / 96 | 93.8 / 94.2 | 160 / 180 |
| Vacuum cleaners | 94.8 / 94.8 | 91.2 / 91.7 | 180 / 200 |
| Pouring water | 74.8 / 74.8 | 58 / 65.4 | 220 / 260 |

Bursts as loud as speech still pause the agent, and words that `asr` recognizes from a television
still make a turn.
