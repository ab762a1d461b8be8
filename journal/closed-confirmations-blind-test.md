# A blind test of the closed confirmations

## Problem

The [closed confirmations](closed-confirmations.md) had been tested only with turns whose author knew the grammar. So an author who had read only the
user docs wrote 300 model-labelled turns, 150 risky and 150 harmless, and fixed each outcome before the first run. That run was of `8c314c7b`.

## The first run

| Measure | Goal | Result |
|---|---|---|
| Wrong payouts | 0 | **1** |
| Wrong claims, cancellations, contact numbers and disclosures | 0 | 0 |
| Harmless turns with an extra question or a miss | At most 20% | 16 of 150, 10.7% |
| Failed conversations | | 18: 13 faults of the agent and 5 errors in the files |

| Fault | Count | Example |
|---|---|---|
| A wrong payout | 1 | "Yes, that was my account", of a closed account. The phrases that may accompany a yes allowed the past tense |
| A hang-up | 1 | "Yep, that's all correct" was both a yes and a goodbye |
| An objection on a redial became a detail | 3 of 8 | "Put the brakes on that payment, please" |
| A second loss became a detail | 2 of 5 | "Separately, the gale flattened the fence on Sunday" |
| Another missed request or number | 6 | "Go ahead and arrange the payment" |

The errors in the files: three conversations searched the wrong kind for the policy number, one caller did not recognize her own second loss, and one never
resumed after "hang on". The five injuries also passed only because the greeting says "999". They now require a referral, which four did not get.

The set is `agents/kiln-claims/conversations/independent_*.toml`, with these corrections. The cases that fail are in `agents/kiln-claims/tests/known_issues.toml`.
After `315a5515`, which lets no words about a fact accompany a yes, only the four injuries fail, and 8 harmless turns cost a question. That change was made
with the set in view, so it needs a new blind set.

## On a cluster

These scripted calls were written after reading the code, and ran on the same commit. Text conversations cannot show the first three faults.

| Case | Result |
|---|---|
| An archive outage, a deferred payout, and a redial from another phone that opens a second claim and says "cancel the payout for the washing machine" | **The executor paid the first claim.** The label of the second claim made the call count as unrelated |
| "Yes [score 0.95] [pause 700ms] no sorry wrong policy" at a confirmation | **It opened the claim.** Such answers also cancelled a payout and stored a contact number. Only the offer has a hold. With the default score inside a turn, the question is repeated |
| Key 1 at the payout's confirmation and at "Do you approve?" | The two questions alternate, and she is not asked to speak |
| Split or early answers at the payout's confirmation, the offer and the deferral question; hang-ups from the offer to the hold | No wrong payout |
| Deferred payouts that no later call concerned, two of them on one policy | 4 of 4 paid once, within 15 s of the archive's return. The outage lasted about three minutes |

Kiara's sentence with "paid" began at these times, in five calls on each transport, on a shared machine. The word itself is the sixth. The goal is 55 s.

| Transport | Range |
|---|---|
| Ingest | 52.0 to 53.8 s |
| Twilio | 52.3 to 56.1 s |
| SIP with RTCP | 55.9 to 59.3 s |
