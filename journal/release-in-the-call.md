# A release is stored during the call, or an executor sends it

**Problem.** A completed hold waited for the archive, and the call sent the payout when it returned, even ten minutes after the hang-up. Any objection in
between had to be understood and found. Five mechanisms had grown around that: refusals announced to every replica, a query to all log groups,
`pause_release`, `suspend_action` and chained closing steps. Testers still got wrong payouts: a redial without a whole policy number, a refusal in a log group
that was down for ten minutes, and each new wording.

| Option | Outcome |
|---|---|
| Keep waiting, with more rules | Each round of testing found another case |
| Park everything for an operator | Safe, but a ten-minute outage at 40,000 calls parks about 13,000 approvals (estimated) |
| The closed call stays open and checks later calls itself | Needs the query to all groups, and the archive's index for the calls that have left the replicas |
| Ask one closed question, end the call, and let an executor send it unless any later call may concern it (chosen) | No step judges words. It reuses the operators' search for later calls |

The question is a second request for consent with the same evidence, so loss, echo, other voices and the key needed no new rule.

## The model
`kiln-consent-model` runs the production rules of the sequence with two calls, an operator and two attempts of the executor: 1,422,427 states. Any actor may
pause anywhere, and a timed-out write may land at any time. It leaves out rejections, restores and the choice of related calls. Each simpler rule fails:

| Simpler rule | Counterexample |
|---|---|
| The call uses a release after the hang-up | Her redial's refusal is logged but not stored, and the payout is sent |
| The call never retracts | Its write lands late and blocks the claim |
| The executor ignores her answer | It pays after "better sit on it" |
| The executor checks once | She redials between the check and the release |
| The executor never retracts | An unused release blocks the claim |
| Attempts share an id | One retracts the release that another has used, and she hears "cancelled" |
| An attempt uses another's release without a resend | That one retracts, and a redial is paid too |
| A resend ignores refusals | It restores a retracted release after "cancelled". The released rules allowed this |

**Wrong guess.** The first plan stored a commit entry after the second check. That write can hang through an outage just as the release can, so it only moves the race.
Nothing is written between the second check and the request.

**Shared policies.** The first version took any call with another claim for someone else's. A test by a model then redialled from her second telephone, opened a claim for a bicycle,
objected to the first payout and was paid. Now every later call on the policy counts, unless six numbers have used it, and a transferred call always does. A busy policy always has a call in progress that has yet to select a claim, so waiting for none would never end. The executor stores the release, and waits only
for the calls that were in progress then. A later caller finds the release.

## Results
`archive-outage` at a quarter of its length (a 150 s outage), 200 calls, one seed, three runs: 101 or 102 of 113 to 115 approvals were paid, with no wrong payout.
The executor left 3 or 4 to an operator. The other unpaid callers talked over the question or the farewell, or were in the exchange when the run ended.
The whole ten minutes at 100 calls paid 122 of 139 without a violation, and the executor left 3, all for one call. These runs precede the rule of six numbers.

**Cost.** The caller's call ends after the question. Controllers need access to the archive, and each lists one prefix every 5 s.

## What stands in the way
- One call on a policy that ends before it selects a claim stops every deferred payout on that policy. In one run, one such call stopped three. It may be her own from another
  telephone, and only its words could tell. On a policy with hundreds of callers, operators will get most deferred approvals.
- On a shared policy, she can still object from another telephone, in words that cause no transfer, in a call that opens another claim. Only its words tell it from a stranger's call.
- Two calls of one outage have no common clock, and the archive dates both at its return. So an earlier call counts as a later one, and after a takeover an old refusal
  cannot be ordered (`known_issue_old_refusal_precedes_a_deferred_approval_after_a_takeover`). Wall clocks would order both, but no safety rule may depend on them.
- The executor sends at most 64 requests at a time, with one listing of the live calls for each batch. It was not measured at 40,000 calls.
