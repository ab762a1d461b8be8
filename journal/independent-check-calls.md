# The independent check of playout, shedding, overflow and callbacks

A model that wrote none of Kiln extended [the independent check](independent-check.md). It took the promises from the brief and the docs of `c29eb465`. Unlike the
first rounds, it also read the gateway's overflow code to choose its attacks, and it fixed the overflow's faults itself. Another model reviewed the fixes of 1 to 5 by reading them.

## Promises

| Area | Promise | Check |
|---|---|---|
| Playout | No cancelled audio after 100 ms; in order; no start over speech or in a protected pause | `check_playout.py`, now also on calls that waited, were called back or were shed |
| The log | Every acknowledged frame, in order, and every word once | `check_input.py`, `check_words.py`, likewise |
| Overflow | A refused caller gets the policy, and no log | `check_policy_applied`, `check_logs_belong_to_admissions` |
| | A prompt every 20 s; the announcement at `max_wait_s` or a drain, and no other hang-up | `check_prompts_repeat`, `check_waits_end` |
| | A gateway admits its oldest callers, after those whom Kiln failed, and new calls do not overtake them | `check_queue_order`, `check_new_calls_wait` |
| | Nobody waits while half of the cluster is idle (implied) | `check_slots_used` |
| Callbacks | Promised only once stored, and listed until served | `check_promises_stored`, from a listing every second |
| | Placed, also after faults, until she is admitted or has missed `max_attempts` | `check_promises_kept` |
| | Once: not without a request, after an admission, early, or during the confirmation | `check_placed_once`, `check_confirmation_not_interrupted` |
| | Oldest first within a second's worth, and within the rate over any 4 s | `check_callback_order`, `check_callback_rate` |
| | Only allowed numbers, from `caller_id`, and admitted only after a key | `check_callback_parties` |
| Shedding | The whole apology, inside a turn only after 4.1 s of silence, or `is_shed` for a native client; then the queue or the redirect | `check_failures_announced`, `check_apology_waits`, `check_failed_callers_rescued` |
| | Nobody is in dead air for 10 s; only a shortage sheds; no other call fails | `check_no_dead_air`, `check_shed_in_shortage`, `check_only_shed_calls_fail` |
| | Her redial gets the reserve | `check_reserve` |

Not checked: that the *newest* calls are shed and those in a consent exchange spared, the order of Twilio's queue and across gateways, `expiry_s`, the agent that a callback reaches,
more than 8 gateways (where one publishes the queue), S3, and shedding for a controller's CPU or a disk, which needs more calls than one Python process carries.

## Method

People arrive at random, at 1.7 times what the cluster serves. Each has one telephone, which is busy during a call: that detail found the first fault below.
A telephone call is a sequence of segments, admitted or not, so every existing check applies to the admitted ones. Prompts are recognized from the words that she heard.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A shortage | Two of three `tts` workers paused, in a pool that just fits; a token bucket in the proxy before each replica | Disk throttling needs cgroups and a real disk |
| Starvation | The node's threads at nice 19, on a core with 1 to 4 busy loops | `SIGSTOP` in a duty cycle shows no wait in the run queue. One loop changed little at 48 calls |
| Proof that a rule can fail | Mutations of a small synthetic history, which itself passes every rule | A recorded one would add 4 minutes to CI, and these rules read only the check's own record, the listing and one log record |
| The cluster's limit, for the reserve | The calls that were admitted within 3 s before and after the redial | The rating: a pool's budget moves by 5% from second to second |

## Findings

| | Fault | Evidence | Fix |
|---|---|---|---|
| 1 | A second request was rung during its own confirmation, met a busy line, and was given up at once with the earlier attempts | 1 of 179 promises, and 1 ring in a second run | A renewal gets the next id, and so new attempts. None is placed for 10 s after it |
| 2 | Waiting SIP callers who filled the gateways kept callbacks from being placed, while slots stayed held for those | A caller waited for 20 s with at most 13 of 30 slots in use | A callback needs only room for an admitted call |
| 3 | In such a gateway, a shed caller got `BYE` instead of the head of the queue | Read, then shown by a test | Her leg replaces her call's, and needs no room |
| 4 | An INVITE that had waited in a frozen gateway's socket deleted the callback that another gateway had promised meanwhile | Read, then shown by a test | A SIP admission counts from its first packet |
| 5 | A caller who was admitted in an archive outage was called back after it | Read, then shown by a test | The archive's return repeats the deletions, and delays callbacks for 6 s |
| 6 | A shed caller's redial was refused while new calls were admitted | 2 of 7 redials at a full cluster. Inferred cause: only one controller was asked, and each has its own estimate of a pool | Up to four are asked |
| 7 | After a pause of the gateway, the `BYE` came before the confirmation or the announcement had played | 1 caller in a pause of 3 s | The hang-up waits for the prompt's end |
| 8 | While all controllers were paused, new calls rang, and then overtook the queue | 12 pairs in one pause of 7 s | They join the queue if anyone waits |
| 9 | A shortage of the log's **bandwidth** shed nothing | At 73% of the need, three quarters of 60 calls were mute for 23 s. At under 60%, 26 of 37 were dropped | **Not fixed**; see below |
| 10 | From the review: a renewal between the read and the write of an abandonment was lost, and a renewal that failed half way left the queue until the sweep | Read, then shown by a test for the first | A second read, and the queue entry first. A window of one archive request remains, which only a conditional write would close |

In 9, heartbeats wait behind the appends, so a writer takes the link's queue for its latency. Its target delay is three times that, and is never reached.
`known_issue_shortage_of_a_shared_links_bandwidth_is_proven_to_every_writer` shows it in virtual time. With three writers on one link, nothing was proven at 20% to 90% of the need and 36 to 300 calls.
With the round trip left out of the latency, all three proved a half or 70% within 3 s, but a slow link would then shed calls for nothing. One writer alone does prove it, which is why my first test passed.

Still open, and rare:

- From `52926e30` the apology played through 300 ms of sound, and the check expects silence after 220 ms of speech. The rule was left strict, and that change was reverted once it also played over typed numbers.
- A gateway that dies between an admission and the deletion leaves the callback, so she is called once more.
- With one controller cut off and another behind 300 ms links, 2 of 592 turns got no reply for 10 s, although the third was healthy (`--faults degraded`, seed 380451).
- A SIP caller whose carrier suppresses silence got no reply for 12 s, after her call moved just at the end of her word (`stalls` with line faults, seed 517971).
- A call whose zone is cut off just before the end of the farewell is hung up correctly, but logged as lost.

The check itself was wrong four times. It reported stale audio in a leg whose only seven logged frames were all 322 ms late, because it takes a leg's clock from its fastest frame; with the machine's shared clock there is none, and that flaw remains. It took a prompt that continued after the gateway's new filler for disorder, and now checks the two apart. It reported a payout without the amount when a caller approved just too early, heard the offer again and said a "yes" that it had labelled as a courtesy; that is fixed.
It reported a talk-over when a caller misheard a yes-or-no question and typed her policy number, whose first key the agent rightly took as a whole answer; that remains.

## Runs

All ran on four cores of a machine with a load average of 80 or more, two or three at a time.

| Commit | Run, with its seed | Result |
|---|---|---|
| `c29eb465` | `stalls` 437608; `starvation` with one loop 704418 | Passed |
| | `stalls` with loss, reordering and suppression 344760, which exercises `264ea528` | No violation, but no SIP payout |
| | `gateways` 910446 | The two false reports |
| | `degraded` 380451 | 2 turns unanswered |
| | Callback: no fault 776004, `dispatch` 274156. Busy: `pool` twice. Queue: `starvation`. Announcement: `stalls` 508596 | Passed |
| | Callback with full gateways 835335; callback with `pool` 235833 | 1 and 2 |
| | Redirect with `pool` | 6 |
| | Callback with `outages` | 7 and 8 |
| | Queue with `outages` | Twilio ended the calls while every gateway was dead, as documented. The check now excuses that |
| | Busy 382863 and redirect 762874, with throttled links | 9. A third run at 66% (247367) passed, after a pool shortage had halved its calls |
| `285ec26a`, with the fixes of 1 to 6 | `run_call_checks.sh`, 11 minutes | Seven of nine passed. `stalls` 517971 had the 12 s silence and no SIP payout, and queue with `outages` 946361 the false report about the filler |
| Between `064ffda9` and `363443b6` | The same | Five passed. `stalls` 47075 had the false stale audio and no SIP payout. Both `pool` runs (701936, 364493) had the apology's overlap, and apologies at the end of a turn, which `cb813d6b` had just allowed. Queue with `outages` 828099 had SIP calls that got only a `BYE` after 14 s without any gateway, as documented. The last two are now excused |
| `8f023402`, the final product code | The same | Both `pool` runs (958831, 830772) had `talk_overs`, 10 and 20 reports. **New:** the apology played on over three shed callers' typed numbers, for 87 to 152 frames; the inferred cause is that each key counts as a brief sound. In `stalls` 344506, one SIP turn of 420 again got no reply for 12 s after a move. Six runs passed |

## After the revert of the apology's overlap

Seven of the nine runs passed at `0d96bea7`, and none had `talk_overs`. `stalls` 722272 had one unanswered turn, as before. In the `pool` run with callbacks (170399),
two paused `tts` workers exited with SIGHUP and did not return, so callers kept waiting; the signal's source is not traced.
Of the four scenarios of `--pool`, `executor` 695437 again left one deferred payout to an operator.
