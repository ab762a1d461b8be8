# Each takeover restarted a fixed prompt

**Found by** the independent check: `--faults stalls` paid no SIP call. With seed 1, no SIP caller reached an offer. One heard the start of the
greeting for 29 s, and another "Sorry, I missed that" for 31 s.

**Cause.** A reply continued after a takeover, but a fixed prompt started again. Takeovers came every 2 to 3 s.

**Fix.** A prompt starts again once, and after further takeovers continues at its first unheard word. A gap still restarts it. The
skipped words stay in the segment's text with no frames, because the text identifies the prompt.

**Changed check.** The independent check required every prompt to start at its first frame. It now also accepts the start of a word, if
nothing is skipped and a takeover's logged segment starts exactly there, once for each such segment.

**Test.** `greeting_ends_although_takeovers_keep_interrupting_it`.
