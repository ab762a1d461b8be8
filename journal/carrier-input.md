# Renumbered streams, keys and translated sources

## Problem

Loopback peers modelled on public bug reports made `da03fc8` pay without consent. A new SSRC counted as no
loss. A sequence number that dropped by 60 discarded 1.2 s as duplicates. A timestamp that went back
discarded every later key. Each assumed that a carrier's numbers only rise.

## Missing audio

Any renumbering is now a gap of the time that passed, and at least 60 ms. Elapsed time alone is not enough,
because a paused gateway reads an outage's two sides at once.

| Telling a drop in the sequence from duplicates | Result |
|---|---|
| The timestamp is ahead | Misses a drop of both numbers |
| Several old packets in a row | Misses small drops, and a burst of duplicates before a silence triggers it |
| A 16-bit hash of each of the last 128 packets | Chosen. Drops of 1 to 149 all keep their audio. It costs 256 bytes a call |

The first two were rejected on paper. SIPp replays identical packets for a repeated digit, so an exact copy
also restarts the stream if it has the marker bit, follows a pause and is followed by more copies.

`weak-lines` then showed holds that were 100 to 160 ms short. A key press started the silence timer even for a
source that sends its silence, and each lost event packet counted as a frame, so that time was logged twice. A press
now advances by its own duration field, and the excess of separate silences is added up.

On Twilio, my first version logged silence from a timer, as for RTP. An existing test showed the fault: a
stalled TCP connection then counted as the caller's silence. Silence now needs the echo of a mark, which
cannot overtake audio.

## Tones

Q.24 needs a 40 ms press to be heard, which guarantees three whole blocks of 10 ms. Such blocks cannot
resolve 3.5% in frequency, so the frequency comes from the phase advance between blocks. The tests were
2,000 pairs of presses at the standard's limits, and 131 minutes of Debian's Asterisk prompts in five languages.

| Variant | Pairs with a missed press | False keys |
|---|---|---|
| Twist 12, power change 2, frequency 2.2% | 25 | 0 |
| 16, 3, 2.4% | 2 | 0 |
| 20, 4, 2.6% | 0 | 1 |
| The first limits, with each tone's leakage into the other subtracted | 0 | 0 |

All misses were `7` and `*`, whose tones are closest, which pointed to leakage. The same recordings chose
the limits, so I then ran the 3,000 recordings of the Free Spoken Digit Dataset, which gave no key either.

A recognized tone is muted, or it would be speech without a transcript. Up to two frames precede recognition.
Delaying all audio by 30 ms would remove those too, and add that to every reply.

## Translated sources

Following the first packet's source lets anyone who scans the ports take a call. Instead, the address in the SDP
always wins. Another port is followed only on the carrier's own IP address, after 200 ms as the only such
sender, and is never replaced. A process on the carrier's host can still be heard until the negotiated
address sends its first packet. SRTP closes that.
