# Real speech within 700 ms

With real models, p90 was 2.8 to 5 s. Of the slow turns, 57% waited after a misheard number and 29% after a finished sentence with a low score.
All figures here are from the tuning corpus, on six cores of a machine with a load average of 40 to 120. `docs/performance.md` has the held-out ones.

## The benchmark came first

The old callers mixed a man's digits with a woman's sentences, which tripped the check for another voice. They never pressed a key, and never paused
inside a sentence, so no score could cause a cut-off. Now the sentences are resampled to the digits' pitch, and have the pauses of `peak.toml`'s typical caller.

The corpus changed twice after the first runs, before the held-out half was used. The male voice learned from audiobooks and paused for 540 to 780 ms
after most "Yes,", which cut off 15% of all turns. No wait that meets 700 ms covers that. In eot-bench, 8 of 305 short answers pause for even 200 ms after their yes or no,
so commas now get at most 180 ms, and closed answers pause at that rate. Piper's random durations were also turned off, as in the old benchmark.

## Numbers

Exact numbers of 36, in groups of 3, 3 and 4 with known boundaries. Cells are Free Spoken Digits / AudioMNIST.

| Decoding | Clean | Noise at 10 dB | ms |
|---|---|---|---|
| Each group | 21 / 36 | 11 / 27 | 303 |
| The whole number | 26 / 36 | 29 / 34 | 286 |
| Only digit tokens | 26 / 36 | 29 / 34 | 289 |
| Also no commas | 24 / 36 | 29 / 34 | 208 |
| Also spectral subtraction, with commas | 28 / 36 | 28 / 35 | 292 |
| A beam of 4 over digits | 26 / 36 | 29 / 35 | 785 |

Context is the whole gain, so the decoder stays greedy. Dither, padding, a larger bias and a penalty on the end token each changed at most three numbers.

The controller sends the context, because the next utterance may go to another worker. Only a worker that declares `max_context_ms` gets it, so simulated
calls pay nothing. A revision is a separate field of the record: an older controller then sees the unrevised words, and not both versions.
There is no context during consent, because a whole-number pass sometimes omits a group, and could omit a "no" in the same way.

Two designs failed:

- **A sliding window of 4 s** made the cost linear. But the model gives no word times, so a revised digit could land in the wrong group. Once that group
  left the window, the digit was doubled or lost.
- **Rejecting a whole number with fewer digits than its groups.** One loop ("six six six six") then blocked every later revision. A group now counts for at most one digit in 400 ms.

## End of turn

A logistic head on MiniLM. AUC on a third of eot-bench's fitting half / on prefixes of the tuning sentences:

| Training data | AUC |
|---|---|
| eot-bench | 0.75 / 0.78 |
| Also CLINC150's queries and their prefixes, at weight 0.3 | 0.71 / 0.91 |
| The same at weight 1 | 0.68 / 0.90 |
| LiveKit's hosted detector, which hears the audio | 0.96 |

The second ships, and has 0.74 on the held-out half. No label is ours: eot-bench has its own, and a prefix is unfinished by construction.
On the fitting half, prior odds of 2 give a p90 wait of 1,920 ms and interrupt 10.2% of turns, and odds of 3 give 620 ms and 15.4%. Cut-offs matter more, and on the claims calls few finished turns score low.

## CPU

| Change | Gain by itself |
|---|---|
| Separate graphs for the decoder's branches, signed weights, an integer projection | A token takes 8.5 ms instead of 10.4, and an encoder pass 41 ms instead of 47 |
| No partials in mid-speech; prepared phrases | Not measured apart |

A token reads 38 MB of weights, so it is bound by memory: 4.8 ms of it were products, at 8 GB/s on the shared machine. Batching several calls' tokens is the next step.
About 0.45 cores go to the log, the controllers and the gateways of a local cluster, which is a third of the budget of 18 calls.

Preparing the phrases took over 70 CPU seconds in each of three workers, at every start. They are now stored, and one worker at a time holds the directory's lock.
An amount that was synthesized apart from its sentence was unintelligible, so a sentence with a numeral is not split. The voice slurred "thousand" before, too.
Longer phonemes did not help. A second stress in that word took eight offers from five to eight correct transcripts with eSpeak's phonemes, and gives six with ours.

## Noise

| Step | Seed | Paid | Cut off | p90 ms |
|---|---|---|---|---|
| Revision, the score, loops cut | 2 | 9 of 15 | 6.5% | 4,766 |
| Also 360 ms utterances, a 560 ms wait, key 1 for consent in noise | 2 | 16 of 20 | 5.0% | 4,046 |
| Also the keypad after a repeated dictation, digits after "number is" | 4 | 15 of 15 | 2.8% | 994 |

The last row has other callers, so it overstates that step. Most unpaid calls ran out of time: "yes, I approve" became "yes by a truth", and each repetition cost 20 s.
Favouring answer words by 4 raised exact approvals from 41 to 46 of 54, but also turned unclear audio ("this", "dash") into "yes". Consent must not rest on a bias, so the agent invites the key instead.

## What stands in the way

The held-out runs in noise paid 34 of 45 callers. Nothing was changed after them. The other 11 reached the limit of 130 s:

| Calls | Cause | What would fix it |
|---|---|---|
| 3 | The controller splits audio by energy. A swell of noise pauses the statement or joins the answer, which then seems early, so the question is repeated | Let the recognizer's voice detector place an utterance's ends. It would need the audio in short runs |
| 3 | Moonshine finds words in a recurring noise ("thank you"), and each is a turn | Discard words of low probability in audio that Silero does not confirm. That can lose a quiet "no", so it needs its own measurement |
| 3 | The request for the payout is garbled several times ("pay the plane") | Offer it by a closed question or a key |
| 2 | A noise near the approval has no words and no verdict, so it might be an objection and voids the approval | A better verdict. The rule itself is right |

Most cut-offs follow a pause after a possible sentence ("the river flooded our cellar ... over the weekend"), or after a misheard last word. Only intonation can tell, and Smart Turn costs 120 ms a pause.
