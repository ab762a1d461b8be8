# Accepting a spoken policy number

In noise, two runs each paid one caller on a policy that the caller had not spoken. The agent took anything but a
recognized objection for acceptance. So a misheard correction, a barge-in on the read-back, or a loss described before
the number all opened a claim on an unchecked number.

| Option | Result |
|---|---|
| Recognize more forms of correction | Tried earlier. A correction can be misheard as anything |
| Always ask "Is that right?" | Not built. It adds a turn to every call, and breaks callers with fixed scripts |
| Accept only an understood turn directly after the whole read-back | Used. A usual call is unchanged |

The first version read the number again after a damaged turn, and let the next description accept it. The simulation
paid a wrong policy that way (seed 140188 with `--stress-gateways`): the correction had a gap, and the caller did not
check the second read-back. After a possible correction, only an agreement now counts.

## Repeated dictations

Two of the six recorded speakers are misheard in most dictations, but in different digits. These are the callers paid
of 20 in one run each of the spoken benchmark, seed 1. The second also took fewer noises for speech:

| Recovery | Clean | Noise | Clean p90 ms |
|---|---|---|---|
| A vote on each digit, among dictations of ten digits | 16 | 16 | 4,583 |
| The number with the least edit distance to dictations of any length | 20 | 17 | 687 |

A number that the caller has rejected is skipped, so a minority reading gets its turn. The dictations are discarded
when a number is someone else's policy, so that the agent does not try its neighbours.
