# Making one machine behave like many, and judging a noisy run

**Problem.** On loopback Kiln never stuttered. On [virtual machines](full-size.md) 20% of its replies did, every run was invalid, and the checker
reported violations that nobody could explain. Loopback lacks three things: short pauses, delay on the way to the carrier, and separate clocks.

## Pauses

| Option | Result |
|---|---|
| SIGSTOP | Stops whole processes only, and its SIGCONT would wake a process that a `pause` fault has frozen |
| A real-time busy loop on one core | Not built. Linux would move the thread to another core, which a guest cannot do for a stolen one, and the generator would stall too |
| The cgroup freezer | Not built. It needs root and a mounted hierarchy |
| `ptrace`, one thread at a time | Chosen. A parent needs no privilege for it. The supervisor had to learn that a traced child's stop is no exit |

Pauses of 30 to 200 ms in 3% of each controller's time made 64% of replies stutter before the long playout lead (60 native calls, on busy cores).

## Delay

The kernel had no `netem`, and a token bucket can hold packets but adds no fixed delay. A wrapper around the transport was rejected, because RTCP reports
and Twilio's marks would have confirmed audio that the caller had yet to hear. So the delay is below them: in the carrier's UDP socket, and in a TCP proxy for Twilio.

## The verdict

An [earlier exemption](restored-checks.md) for late audio was removed, because it took the log's word that the audio had passed the fence.
A gateway that buffered audio after its fence would have passed. The new rules need evidence from the wire or the kernel. [The checker's page](../testing/kiln-check/src/call/transit.rs) states them.

| Finding | Explanation | Evidence that it is right |
|---|---|---|
| `stale_audio` of 30 to 40 s, and perhaps those of 0.3 to 3 s | A record was timed by the leg whose clock had the nearest value. Machines that boot together have clocks that are seconds apart | A test with clocks 1.5 s apart. 200 calls with 10 s of offsets and 1.5 s pauses of a zone's gateway had no violation |
| `talk_overs` | The network held a reply's packets, and their arrival looked like a restart during the caller's "mm-hmm" | `delay-spikes` over SIP had 5 in 60 calls. It has none in 200 and 300 calls, with 20 and 16 frames reported apart |
| `frames_lost` | Packets that a tunnel lost, or delivered after the gateway had logged the gap. The checker did not read `LatePacket` records | Between namespaces, the packets sent and received were equal on all six gateways. With a dropping queue before one, it lacked 23 packets, and its logs 23 frames |

The baseline's own cases could not be checked again, so these are explanations of faults that look the same.

**What the rules still catch.** With the planted bug `no-client-fence`, 37 of 100 noisy SIP seeds fail with delay spikes and their exemptions, and 40 without.

**Wrong guesses.**

- The fastest transit was first taken from silence alone. A stream without silence then had no evidence, and 11 of 400 noisy seeds failed. The first packet after a gap is never early either.
- Preferring any leg whose clock put a record between its frames went wrong twice: for a takeover with a backlog, and for a leg without audio. The leg that feeds the log now comes first.
- The log's playout positions would bound the fence's time more tightly than RTP timestamps, which allow 60 ms. They were left out, because they are the gateway's own word and vanish when the uplink stalls too.
- Totals of whole interfaces cannot reconcile a hundred packets, because the cluster's own traffic never stops.

**Not solved.** Twilio's audio has no timestamps, so delay there still counts against Kiln. So does the delay of a new leg's first packets. With `--stress-gateways`,
8 of 800 noisy seeds failed before the last clock fix. One was that fault, one a held first packet, one a prompt that started while the gateway was cut off from the carrier,
and five were not analysed.

## The floor

An exact replay of each reply against its gateway's gaps would need about 20 MB of intervals from the generators. A histogram of the replies' lengths,
placed at uniform times, needs 2 kB and has the same mean if pauses do not depend on when replies play. The bare sender is timed both at its
write and at another machine, because stutter includes the network.
