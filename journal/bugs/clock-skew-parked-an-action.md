# A new owner's wall clock parked an action that was one second old

**Found by** the simulation (seeds 9311713 and 9311249), whose clocks differ by up to an hour. A lookup was parked at its first retry after a takeover, and the caller was transferred.

**Cause.** An [earlier fix](takeover-restarts-timeouts.md) continued the retry limit from the call's age, which compares two wall clocks.

**Fix.** While the line is open, only the frames since the action count. After a hang-up nothing else measures the time, so the age still counts, but each owner first retries for 2 minutes.

**Cost.** After a hang-up, a clock that is ahead still shortens the retries, to no less than 2 minutes. The action is then parked for an operator.

**Test.** `wall_clock_of_a_new_owner_does_not_park_an_action_at_its_first_failure` in `kiln-call`.
