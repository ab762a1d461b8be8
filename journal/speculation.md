# When to start reasoning and synthesis

## Problem

The final transcript arrives about 280 ms after the last word. `reasoning` and `tts` then need 270 ms
at the median, with long tails, and the reply is due before 700 ms. Starting earlier wastes slots:
a turn has about one pause after which the caller goes on, and `tts` is already two thirds busy.

## Options

Virtual time without queueing: `measure_policy --calls 8000 --seed 31`, about 62,000 turns a row, with
a 670 ms wait and hedging at each stage's 85th percentile. Each row changes one setting. Slot time is
in ms per turn. Cut-offs were 0.46-0.52% in every row.

| `peak.toml` | p90 ms | Over 700 ms | `reasoning` | `tts` | Dead work |
|---|---|---|---|---|---|
| **Partials at pauses, first clause before the commit** | 690 | 9.5% | 476 | 1,879 | 1.3% |
| `speculation = "off"` | 822 | 18.9% | 362 | 1,843 | 1.2% |
| `speculation = "every_partial"` | 689 | 9.3% | 2,087 | 3,210 | 3.6% |
| `synthesis = "after_commit"` | 830 | 61.4% | 477 | 1,786 | 1.8% |
| The same, committing 200 ms early | 764 | 14.7% | 477 | 1,800 | 2.1% |
| `synthesis = "whole_reply"` | 690 | 9.5% | 476 | 2,118 | 1.8% |
| `tts` up to 900 ms before the wait ends, not 450 | 690 | 9.5% | 476 | 1,899 | 1.3% |
| `reasoning` also at the start of a long wait | 690 | 9.5% | 615 | 1,879 | 1.4% |

| `cancellation-storm.toml` | p90 ms | Over 700 ms | `reasoning` | `tts` | Dead work |
|---|---|---|---|---|---|
| **Default** | 756 | 12.9% | 547 | 1,866 | 2.6% |
| `speculation = "off"` | 827 | 19.2% | 363 | 1,829 | 2.0% |
| `speculation = "every_partial"` | 751 | 12.7% | 2,526 | 3,128 | 5.1% |
| `synthesis = "after_commit"` | 857 | 63.1% | 547 | 1,775 | 3.2% |
| `synthesis = "whole_reply"` | 757 | 12.9% | 547 | 2,082 | 3.0% |

## Choice

- **Speculate at pauses.** It halves the late turns for 31% more `reasoning`. Every partial gains 1 ms
  for 4.4 times the `reasoning`, which the fleet does not have: only the partial with the last word
  can be right, and by the time that one arrives the pause has begun.
- **Synthesize the first clause before the commit**, for 5% more `tts`. The whole reply costs another
  13% and gains no latency. It did remove the 0.17% of turns that stutter here, but this harness
  hedges on the same worker, and quiet runs on a real cluster show 0.00% with the default.
- **Start each stage relative to the end of the wait**, not of the word. A pause inside a number has a
  4.2 s wait, so nothing starts in it: 23% less `reasoning` at no cost.

## The storm

In the storm 45% of last words are misheard, and those turns restart from the final transcript with
160 ms less slack. A breakdown of a real 4,000-call peak run showed that `reasoning`'s first token made
2.6% of turns late, and `tts`, the final and the sync together only 0.5%. So each `reasoning` request
now says when its reply is due, and the controller hedges late starters at once. Storm p90 on a real
cluster went from 743 to 688 ms; a 10 ms shorter base wait and finer word classes landed between
the two runs.

Not tried: padding the audio with invented silence to get the final 200 ms sooner. It would be fast
only because the simulated `asr` cannot tell, and it defeats the profile's `final_context_ms`.

## Hedging speculation

A hedge used to wait until the final transcript had promoted its request. With 30 words a second it is
due about 130 ms before that. Without the rule, p50 on that profile fell from 574 to 566 ms and p90 from
697 to 686 ms on one seed. A slightly faster turn policy was in the same build and explains most of the
latter. Dead work stayed at 1.4%, and went from 2.2 to 2.3% in the storm.
