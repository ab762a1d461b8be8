# Reply length

**Problem.** Replies must average at least 14 words, but `tts` capacity is fixed and a tool result plays
only after its acknowledgement. The first end-to-end run had an answer time of 5.6 s at p50, although
the claims system answers in 0.4 s. I had wrongly made every *segment* about 14 words long, where the
load estimate counts words per *turn*.

All runs are `kiln bench --workload peak`, once each, on a machine shared with builds. They differ in
size and transport, so only the first two columns are comparable.

| Version | Words a turn | Answer p50 | Run |
|---|---|---|---|
| 12 to 14 word acknowledgements | not measured | 5,607 ms | 200 calls, ingest, scale 0.4 |
| 6 to 9 word acknowledgements | 18.4 | 3,150 ms | 200 calls, twilio |
| 5 word acknowledgements, shorter results, no repeated read-back | 15.3 | not recorded | 600 calls, sip |

**Choice.** The last. Every turn of the main path has 14 to 20 words, which a test enforces, so the mean
stays above 14 in any mix of them. The checker reports `reply_words` and `turns`, so that the mean is
measured in every run. The ten-digit read-back stays in full: grouping digits into three "words" would
only have exploited the simulated `tts`.

**Cost.** A caller who talks over the read-back does not hear it again. Every other result is repeated.
