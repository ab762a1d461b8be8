# A bystander or a television could approve

**Found by** the measurements of the voice detector. Any recognized "yes" approved, even 24 dB below the caller.

**Cause.** Consent judged only words and their timing.

**Fix.** Each utterance's record has its peak level and its pitch. An answer that is over 10 dB or a factor of 1.5 from the median of the caller's last nine utterances repeats the request, with the key.
Such answers do not move the median, so repeating one does not help. A refusal counts in any voice.

The thresholds were chosen on the same recordings as these figures: single digits by the six men of the Free Spoken Digit Dataset, and Asterisk's English prompts by one woman. Each answer was compared with five other recordings.

| Rule | Same speaker asked again | Other sex detected | Same sex detected |
|---|---|---|---|
| Level, 8 dB | 0.3-2.2%; one speaker 15% | Not measured | Not measured |
| Level, 10 dB (chosen) | 0-0.4%; one speaker 11% | Not measured | Not measured |
| Pitch, median of any three periodic windows | 0.1-3.4%; one speaker 10% | 55% | 9% |
| Pitch, four of seven windows agree (chosen) | 0.1-1.2%; one speaker 5% | 38% | 3% |

**Cost.** Those repeated requests, and 22 µs for each utterance. A caller who changes to the loudspeaker just before the answer must press the key.

**Open.** A voice as loud as the caller's, with a similar or no measurable pitch, still approves. Telling those apart needs a speaker model, which scripted audio cannot test.

**Tests.** `consent::other_voice` and `consent::voice` in `kiln-call`. `known_issue_bystander_at_a_similar_level_cannot_approve` shows the open case.
