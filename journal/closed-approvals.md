# An approval is a closed answer

**Problem.** "So I just accept it" paid. The grammar accepted approval phrases anywhere among courtesies, and skipped discourse markers such as "so" as fillers.
It had grown to 172 lines, many of them exceptions to earlier ones.

**Options.** A rule against a leading "so" fixes one sentence. Accepting only "yes" is the smallest grammar, but asks most natural answers again. The chosen grammar lists whole answers from the
first word to the last, and skips only "um" and "er". A first draft also skipped "oh" and "hmm", and approved "oh okay" and "hmm yeah".

**Result.** It has 62 lines. None of 293 model-labelled non-approvals approves, and over two thirds of 230 model-labelled everyday approvals do; all did before. The others cost one more question.
Both lists were written for the old grammar, and were used while writing this one.

**Pitch.** Measuring it for every utterance cost a call 0.2 µs a frame. Keeping the audio for later would take about 20 kB a call, and a takeover would lose it. So the first five utterances are the reference,
and after them only answers are measured. A caller who takes the telephone from someone with another pitch must press the key. The saving was not measured.
