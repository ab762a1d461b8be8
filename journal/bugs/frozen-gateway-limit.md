# The documents disagreed on a frozen gateway's audio

**Found by** a review of the promises, by a model. One page logged that audio for 60 s, and another excused its loss after 3 s.

**Measured.** The independent check, with its limit raised to 60 s, found no lost frame in four runs: pauses of 4 to 58 s of one gateway, and of 5 to 57 s of all.
Its SIP carrier stops sending after 18 s without media. `net.core.rmem_max` was 4 MiB.

**Fix.** The promise and that check now say 60 s. Two limits were too low for it: a client discarded a call with 60 s of unacknowledged frames, which
left no time to reconnect, and an adopter kept 20 s of packets before the answer to its re-INVITE. They are now 70 s and 61 s.

**Open.** The kernel caps a socket's buffer at `net.core.rmem_max`, and only `CAP_NET_ADMIN` overrides that. At 208 KiB, a call that cannot
move loses the audio after the first few seconds of a pause, as a gap. `deploy/sysctl.conf` raises the cap.

**Test.** `known_issue_port_holds_a_minute_of_packets_with_a_small_rmem_max`.
