# Controller memory seemed to grow

**Found by** a soak of release 0.1.0, in which it rose 4% in 21 minutes.

**Not reproduced.** In 26 minutes of `peak` at 600 calls, with calls shortened so that 8,575 were admitted, the three controllers' resident memory was
252,788,736 bytes at every sample from 460 s to the end. Memory is allocated in steps of 2 MiB, so a leak would be under 1 kB a call.
The replicas' memory was level from 820 s. The first soak may have measured calls that were still growing older, since a call keeps its records.
