# Encoding the script in the samples

## Problem

At 40,000 calls the generator encodes 2 million frames a second, `tts` about 1 million, and `asr`, the
callers and the checker decode them again. At 1 µs a frame that would take several cores from the
system under test. The script must also survive μ-law, A-law and PCM conversion, and a softphone
that cuts packets at another sample.

## Choice

Four bits a sample: the sign and three magnitude bits, inside two loud μ-law segments where A-law's
step is no coarser. The two low bits are 1 or 2, so an error of one code changes no data. One bit a
sample (20 bytes) was too little for an agent frame's 36 bytes of fields plus its word. The checksum is a
weighted sum and not a CRC, because it is one line in any client language.

## Measurements

`cargo bench -p kiln-models`, ns per caller word frame, one run each on a shared 32-core machine
with builds running. The VAD, whose code never changed, varied from 6 to 12 ns, so differences under
a factor of two are weak evidence.

| Modulation loop | Encode | Decode | VAD in that run |
|---|---|---|---|
| `zip` over 16-bit sample pairs | 94 | 41 | 6 |
| The same in blocks, with a fifth of the random numbers | 217 | 76 | 11 |
| `zip` over bytes | 176 | 82 | 8 |
| `zip` over pairs, in its own function | 122 | 82 | 8 |
| Indexed loop over pairs (kept) | 82 | 25 | 6 |

The wrong guess was that the random numbers dominated: a silent frame is nothing else and takes about
20 ns. The disassembly showed a call to `Zip::new` that was not inlined, which hid the constant trip
count from the vectorizer.

## A bug that a test found

`asr` first joined frames into a word if text, length and score matched and the position rose. "five
five" with the second half of the first word and the first half of the second lost became one "five".
Frames must now also agree on where the word ends.
