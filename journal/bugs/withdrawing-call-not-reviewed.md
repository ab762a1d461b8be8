# An operator paid although another call had withdrawn

**Found by** two independent tests, of the core and of the operator's tools, by models. `--execute` sent a parked payout without naming the call in which the caller had cancelled it.

| The withdrawing call | Cause | Fix |
|---|---|---|
| Began before the approving call, and overlapped it | "Later" was the order of call ids, which is that of their starts | A call is earlier only if it had ended |
| Was on a controller whose clock was 120 s behind | An id has its controller's clock | The archive's clock must agree: its manifest is not newer than the request's sequence entry |
| Came from another telephone, and opened another claim or named another policy | Calls with another claim were skipped, and the index had only a label's last value | Such a call counts unless it approved that other claim's payout, and has no refusal or transfer. The index has every value |

**Failed attempts.** Counting every call on the policy stopped each payout of a policy with several claims, as in the released data's tests. Counting only
those with a refusal or a transfer paid after "I changed my mind about what I approved earlier", as a test of the fix, by a model, found.

**Cost.** More calls need a review, and the search reads two more hours of the archive. A call whose id is over two hours lower is still missed. The index is rebuilt once.

**Tests.** `earlier_call_needs_a_review_if_it_ended_after_the_request_by_either_clock`, `call_on_the_policy_is_found_and_reviewed_whatever_its_last_labels`.
