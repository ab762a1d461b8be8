# Holding a yes until its announcement has played

## Problem

"Yes", a pause of 700 ms and "at my mother's house" opened a claim. The same held for a cancellation and a contact number.

| Option | Result |
|---|---|
| The payout's hold (`needs_hold`) | 3 s, and up to 5 s more for an RTCP report. Any word or a short loss voids it, and "yes, bye" parks the claim. Not built |
| Act at the caller's next turn | No platform change, but a cancellation before a transfer has no next turn, and she would not hear that her claim is open. Not built |
| A silent wait | No synthesis, but 1.5 s more dead air. Not built |
| **A provisional plan** | The platform already joins a turn to the previous one if she resumes within two words of a reply without actions. The plan extends that to the whole reply, and a further step acts |

The announcements have five words, so the window is about 2.2 s after the yes. The benchmark's regular caller has a median pause of 420 ms and a p99 of 2.3 s.
A test qualifies a yes after 0.4 to 2 s, with and without a hang-up. Beyond the window, her audio equals that of a plain yes, so only a longer wait could do better.

## Cost

A claim is open about 1.8 s later. Kiara hears "paid" after 49.9 to 56.0 s in nine runs on a busy machine (median 52.6 s), against 49.5 to 52.6 s in six runs without the hold.
The two runs over 55 s had a claims request of 4.8 s, and a late RTCP report.

# The executor on shared policies

Any transferred call blocked every deferred payout of a shared policy, although nearly all such callers had objected to their own offer. A recognized objection in a call with
another claim blocked nothing. The agent now states in a label whether the call may concern another phone's payout.

A caller who describes a loss and hangs up before confirming it still counts, because her words may have been an objection that the agent took for a loss. Trusting a
recognized loss would park fewer payouts, and would make a word list decide a payment. A detail in a call with its own claim cannot count, or every call would.
So the deferral tells her to object from the same phone.
