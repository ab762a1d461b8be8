# The main job and the target

Kiln holds a claims call from the greeting to the payout. The figure that decides whether it does
that well is p90 voice-to-voice latency at the caller, at 40,000 calls on 3,000 workers: at most
700 ms. It counts only beside two others.

- **Cut-offs.** Answering sooner is trivial if the agent may interrupt, so latency is never quoted
  without the share of turns in which it started inside a sentence. The ceiling is 0.5%.
- **Violations.** A lost frame or word, stale audio, a wrong reply or a second payout makes a run
  fail, whatever its latency.

Calls per core come after those.

## What follows from the model profile

The median path from the end of speech is 200 ms of trailing silence, 70 ms for the final
transcript, 100 ms to the first token, 40 ms for the rest of a clause and 110 ms to first audio:
520 ms. The tails add up to a p90 near 800 ms. So a pipeline that starts at the final transcript
cannot meet the goal however fast the platform is, and one that starts at the pause has about
200 ms to spare. That is why Kiln speculates, and why the spare time goes to waiting rather than
to answering sooner.

## What was rejected as a headline

| Candidate | Why not |
|---|---|
| Median latency | It hides the stalls and slow spells that the scheduler exists for |
| Latency measured in the controller | It leaves out batching, the log's sync and the client's fence |
| Latency with fillers counted as replies | A fixed prompt at 300 ms would meet any goal |
| Zero cut-offs | The scores of finished and unfinished sentences overlap, so zero at 700 ms would mean that the script's truth had leaked into the platform |
