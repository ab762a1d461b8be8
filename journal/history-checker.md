# Checking 240 million frames without keeping them

**Problem.** 40,000 calls for 120 s are up to 240 million frames, and every one must be compared with the
log. The sizes below are computed, not measured; only the chosen design was built.

| Option | Memory or disk | Why not, or why |
|---|---|---|
| Keep the audio and compare at the end | 38 GB at the callers, 45 GB archived | Does not fit small hosts or a soak |
| One rolling hash for each call | Negligible | Cannot name the bad frame, nor align a carrier leg whose gateway renumbers and loses frames |
| A 32-bit digest and a delivery time for each frame | 1.9 GB sent, 1.3 GB logged | Chosen. The times also map a gateway's clock and judge talk-overs |

Agent audio is stored as one run for each word, split at any discontinuity, so that all judging happens
offline on data that a test can corrupt.

**Wrong guesses, found by real runs.**

- I treated `TermStarted` as a cancellation. It repeats the last *logged* clock, which precedes audio that
  the old owner validly played while its log was stalled: 3 false `stale_audio` in 600 simulation seeds.
  The takeover's `EpochRaised` has the first clock that the new owner really echoes. The price is that
  audio between the fence and the client's move is not judged stale.
- A carrier's last frame crosses the agent's hang-up and reaches a closed leg. That gave false
  `frames_lost`; five such frames are now exempt. Frames overtaken by the *caller's* hang-up are not,
  because the gateway did receive them.
- Another agent's tools write nothing to the claims ledger, so their actions are not checked.
- 1.2% and 1.4% of approvals were unpaid in two runs. The report now explains each: in six of the seven
  cases she hung up within 1.5 s of starting her "yes", before its turn was committed. They stay in the
  count.

The [audit](measurement-audit.md) later replaced the first, second and fourth of these decisions.
