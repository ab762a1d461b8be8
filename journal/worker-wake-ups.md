# Fewer messages from simulated workers

## Problem

3,000 worker processes share one machine with everything else, and each message costs a timer wake-up,
a write, and a read in a controller. Sending every event of the profile as its own message would cost
far more than the simulated work. The profile's timing must not become easier.

## Options

These are message counts that follow from the reference profile, for a 14-word reply. The CPU saved by
each change was not measured separately.

| Output | One message for each event | Kept | Effect on timing |
|---|---|---|---|
| `reasoning` words | 14 | 2: the first clause, then the rest with the plan | None on the first clause or the plan; the words between them arrive later |
| `tts` chunks | 50 | 10: groups of 1, 2, 4, 9 and 19 chunks | None on first audio or slot time; later chunks arrive later, never earlier |
| `asr` partials, per second of speech | 6.25 | About 3: only when the words change | None; a controller learns nothing from an unchanged partial |

Holding a chunk until playout needs it would save about one more message a request, but any scheduling
delay would then be a stutter. The limit is 65% of the audio before the chunk, which leaves at least
35 ms for the second chunk and more for each later one.

Slow spells are advanced on demand and fences expire on insertion, so an idle worker has no timer.
Load reports travel with responses instead of periodically.

Not done: skipping the wake-up that ends an abort delay when no request waits. It would save about 2,500
wake-ups a second in the whole fleet, and complicate the `Model` interface.
