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

## Many shards

**Problem.** With 40 to 76 shards, two runs gave no report and two gave `frames_lost` that were probably false
([many machines](many-machines.md)). Each shard downloaded the whole ledger, listed all packs and read every
pack's index, and shard 0 deleted packs by age. The rates are computed for 40,000 calls, eight log groups and
5 s parts; only the chosen options were built.

| Audio | Archive requests a second | Why not, or why |
|---|---|---|
| Every shard lists and indexes the packs | 23,000 | The old design |
| Read a call's parts when its manifest appears | 8,000 | Most calls end with the run, so tens of gigabytes would be read after it |
| Each shard digests some packs for all | Hundreds of pack reads | Needs an exchange of digests between all pairs of shards |
| Shard 0 publishes catalogs, and every shard a progress marker | 8,700 | Chosen. A marker is an exact condition for deletion, and the verdict does not depend on shard 0 |

| Ledger | Why not, or why |
|---|---|
| One shard reads it, and `--merge` checks it | Measurements of about 200 MB, and no dump for a ledger violation |
| The server searches an index by call and caller | Chosen. Only requests that name no caller need the merge. Before, every other shard reported those as violations |

With 24 shards, 300 SIP calls and a mock S3 server that added 15 ms and failed all reads for 8 s, the run was
valid, no pack remained, and the last shard exited 7 s after the load. With 76 shards on the same busy machine,
every check finished without violations, no pack remained, and the last shard exited after 12 s. Two shards were
21 ms late, so that run was invalid.

**Traps.**

- A takeover on a restarted replica reads the open utterance from a pack, so a run with faults still keeps each
  pack for 45 s.
- Unreadable audio only shortened the log, and the exemption for a gateway's gap could then hide it. It is now a
  violation by itself.
- A call whose log cannot be read must be left out of the ledger check, or its requests look uncommitted.

## The call's own gateway, and key presses

Any gateway's fault excused a gap in any call that changed legs. The log does not name gateways, and the
checker should not trust it to, so the carrier transports now record the listener that each frame was sent to.
A gap is split by gateway, so frames that the healthy new gateway drops are not excused either.

`gateway-faults`, `gateway-kill` and `zone-loss` ran once each over SIP and Twilio at 300 calls (`ad5ab1c`
before its rebase), with no violation and 466 to 10,137 exempt frames a run. The SIP runs were valid. The Twilio
runs were not, because other work on the machine made the generator 124-260 ms late at p99, and `zone-loss` had one
inconclusive talk-over. With more cores, the three Twilio runs were valid and had no violation (`2e8fa86`).

Committed key presses were skipped. They are now compared by key and log index, although only the tests
of `kiln-call` press any.
