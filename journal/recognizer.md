# The recognizer

**Not shipped.** The swap was made for latency, took a download 36 times as large, and left no end-of-turn evidence.
Kiln uses Moonshine. The commit "Fix late frames, apologies, read-backs and admission under faults" has the code.


With Moonshine base, 24 spoken calls had a p90 of 2.8 to 4.9 s, and in noise half of the callers were paid. The late
turns were dictations with a wrong digit count, and sentences that the model did not end with a full stop.

Offline tests used groups of three or four spliced digits from the Free Spoken Digit Dataset, clean and with ESC-50
noise at 10 dB SNR. Tuning used george, nicolas and theo, and noise folds 1 and 2. Cluster runs during the work had
all six speakers, so only the offline figures and folds 3 to 5 are held out.

## The model

| Exact groups of 90 | Clean | Noise |
|---|---|---|
| Moonshine, a beam of 4 limited to digits | 78 | 64 |
| The same, with 3 nats for each digit | 78 | 28 |
| Parakeet CTC 0.6B, limited to digits | 81 | 67 |
| The same, with 3 nats for each digit | 84 | 70 |

The gain is small for a download 36 times as large. Parakeet was chosen because one pass scores every hypothesis.
Several searches then cost almost nothing, where Moonshine needs a decoder run for each, and tokens have times. Two
ONNX exports and the 110M model could not be downloaded, so the encoder is written on RTen's kernels. Its 8-bit
output matched a float NumPy version's words on four clips. The 7-bit weights for CPUs without VNNI were no worse:
17 / 31 wrong groups of 180, against 24 / 29 with another draw of the dither.

| Median ms of a pass, on a busy machine | 0.5 s | 1.5 s | 3.4 s |
|---|---|---|---|
| The system allocator | 129 | 192 | 321 |
| Huge pages, and freed memory kept | 50 | 91 | 147 |

Each pass reads 580 MB of weights, so speech workers switch to mimalloc. A build with `lto = "off"` does not inline
RTen's intrinsics, and saturated eight cores with either model. That was at first blamed on the busy machine.

## The input

| Exact groups of 180 | Clean | Noise |
|---|---|---|
| As received | 164 | 137 |
| Dither | 166 | 134 |
| Dither, and the spectrum mirrored above 4 kHz | 162 | 125 |
| Dither, and the bands above 4 kHz zeroed | 166 | 134 |
| Dither and spectral subtraction | 162 | 134 |
| Dither, and the previous group as context | 168 | 141 |
| Dither and 160 ms of leading silence | 166 | 143 |

On 240 harder groups, the digit count was right for 202 with that silence, and for 219 with 500 ms on each side, which
is used. A Wiener filter gave 201, slower audio 204, the audio twice 175, and two clear digits before it 149. An
ensemble of nine such variants gave 207.

## The search

| Wrong groups of 180 | Clean | Noise | Side effect |
|---|---|---|---|
| Greedy | 36 | 64 | |
| 2.5 nats for each digit | 24 | 55 | |
| 1 nat, 4 more where the model hears some token, and 4 to enter a run | 16 | 42 | 3 of 209 other phrases changed |
| Also a cost for other tokens | 12 | 40 | Deletes parts of words: "that' fine" |
| That cost only if the result is all numbers | 11 | 38 | Changes 8 of 21 phrases such as "it's four eight two" |
| Also keeping "it's", "oh" and the like, without the 1 nat (used) | 19 | 41 | None of those 21 changed |
| Held out, greedy | 36 | 58 | |
| Held out, used | 24 | 29 | |

The fifth row fitted the benchmark, whose callers say only digits, and heard "it's" as "six" and "oh" as "four". The
browser test exposed it. A bonus for "six" gained nothing measurable. A known digit count gained up to 5 groups, too
few for a change of the worker protocol.

## Noise

Parakeet gave words for about two in five of 448 noise clips, often "yeah", which would approve a payout. Silero
never passed 0.9 on a clip with words, nor a word's probability 0.92. On 48 lone words in noise Silero was at least
0.99. Hence either model is believed at 0.95, and both together at less.

## End of turn

Parakeet has no punctuation. These are the held-out turns of eot-bench, with its published scores:

| Score | p90 wait ms | Turns interrupted |
|---|---|---|
| LiveKit's detector, which is not licensed for Kiln | 620 | 5.3% |
| Smart Turn | 4,720 | 11.3% |
| Smart Turn, scaled to 0.3-0.85 | 2,120 | 9.7% |
| Smart Turn, scaled to 0.5-0.85 | 620 | 17.5% |
| Always 0.75 | 620 | 17.9% |
| Always 0.9 (used) | 620 | 18.7% |

Within the latency goal Smart Turn gains almost nothing, so it was not built. With 0.75, "yes, I approve" waited 2 s.

## What remains

An utterance starts at its first sound, so a weak onset may be cut. Without its first 40 ms, "please" was heard as
"we", as it is in calls. Sending earlier audio was not tried.

Noise folds 1 and 2 paid 17 or 18 of 20 callers, but folds 3 to 5 only 13 or 14. Of 12 calls without an outcome in two
of those runs, 8 got the offer three or more times. Why their answers did not count was not examined.
