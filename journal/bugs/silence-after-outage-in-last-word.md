# An outage that began in the agent's last word was followed by 5 s of silence

**Found by** the simulation. The carrier was cut off for 1.5 s at the end of the greeting, and the caller gave up before the next prompt.

**Cause.** A gap prompts the caller only if it ends after the agent's speech. Without reports of the last frames, the call kept sending them, so the speech seemed to outlast the gap.

**Fix.** The gap also counts if no later frame reports playout.

**Test.** `caller_is_prompted_soon_after_an_outage_that_began_in_the_last_word`. The seed had stopped failing before the fix, so only this test confirms the cause.
