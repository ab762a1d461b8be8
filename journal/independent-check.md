# The independent check

## Problem

`kiln bench` and `kiln simulate` share their callers, their client library and their checker. A wrong
assumption in any of the three passes both. `tests/independent` was written from the docs and the
`.proto` files by a model that wrote none of Kiln and read its Rust source only to diagnose failures.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | Own ingest client, Twilio and SIP, for a third of the callers each | Ingest only: it would test the check's fence and failover, not Kiln's. Nearly every fault below appeared only through a gateway |
| Partitions | A TCP proxy that names each peer from its `Hello`. At the heal it delivers the delayed bytes or resets the connections | Packet filters need root, which CI may lack |
| TLS | The proxy terminates it with the cluster's key | Passing it through hides the `Hello`. The cost is that slow handshakes in Python delay all of a proxy's links |
| RTP from a gateway that no longer has the call | Played | Filtering by source, as some carriers do, would have hidden three faults below |
| Arrival times | A lower bound from the event loop's last iterations | The time of the read: on a loaded machine it reports the check's own delay as stale audio |
| Proof that a check can fail | Mutations of the history that the same test run recorded | A synthetic history shows nothing about the real export format |

## First round: ingest and Twilio

| Fault | Evidence | Fix |
|---|---|---|
| The agent started in a pause after a number's first digit | 8 cases in 233 calls, as early as 655 ms. The benchmark's digit groups have 2 to 4 digits, so it never pauses there | Any incomplete run of digits waits 4.2 s |
| A gateway cut off from the cluster for 10 s ended all its Twilio calls | 11 of 11 calls, with the other nodes able to serve them | It closes its streams after 2 s, so the redirect reaches another gateway. The same schedule then dropped none |
| A redirect that the carrier had abandoned superseded the live leg | About 10 frames lost on a healthy gateway, in up to 10 calls of a run | First fix: ignore a request whose client has left. It missed requests that were waiting for a quorum. Second fix: cancel the adoption when the client leaves |
| A controller finished a pending takeover after its client had disconnected, and superseded the live leg | 12 to 25 frames lost; seed 210478 failed 4 of 5 runs | The takeover is dropped with its client. The same seed then passed 5 of 5 |
| The gateway's apology played over her speech | 9 calls in one run | It pauses for speech |
| A gateway that could receive but not send kept its calls in dead air | 2 turns unanswered in 8.7 s faults | Stalled calls also start the isolation probe |
| After that fix, the only surviving gateway took itself for cut off | It closed every stream, and 3 calls lost 108 frames each | A controller's answer to the probe counts too |
| A probe answer from just before all controllers failed made every gateway close its streams | 20 streams in one run | The mismatch must hold in two probes |

The third and fourth are one kind: a `Resume` without a leg carries no fencing token, so a delayed one always
wins. The fixes shorten the delay, but do not remove it. The complete fix, made later, is for the request to name the
leg that it replaces, and for the log to check that.

### Result

Commit `fe0fa7c`, with 60 callers: the last failing seed for 2 minutes, and new seeds of seven mixes for
3 minutes each. The eight runs had 1,377 faults, 1,275 calls, 4.0 million caller frames, 2.3 million
agent frames, 19,450 cancellations, 7,522 takeovers and 599 payouts. Outages dropped 111 calls.

Seven runs passed. `--faults long --seed 138332 --callers 60 --duration-s 180 --overload` had one
`frames_lost`, which `b8a76ac` fixed in the second round. After 21 s without a quorum a gateway had apologized and closed
the stream. The quorum returned during the redirect, and the new leg superseded the old gateway before
it logged its last 230 frames. The check was not changed to excuse this.

## Second round: SIP, the keypad and TLS

A comparison of the promises with the checks showed three gaps, all now closed: SIP, key presses and
mutual TLS. Half the ingest callers became SIP callers, so the failing seed also ran with the first
round's unchanged check, and passed on `b8a76ac`. The first SIP run with faults failed.

| Fault | Evidence | Fix |
|---|---|---|
| A. A cut-off gateway sent its apology into a SIP call that another had adopted | `talk_overs` and `audio_disorder` in any partition over 10 s | First fix: not while isolated. It recurred after a heal without a quorum, and in a zone partition. Now only while the carrier's packets arrive |
| B. SIP calls on a gateway that could send but not receive were never adopted | 7 calls dropped | It stops sending after 1 s |
| C. Adoptions raced with a healthy gateway or with each other | 2 to 123 frames lost; one dialog forgotten | The leg query |
| D. The apology played over typed digits | 5 calls | A key press counts as a sound |
| E. A retried `Open` left an orphan with the same SIP dialog, whose adoption took the live call's RTP | 4,235 frames lost, and two agents talking at once | The dialog is logged only after `Opened` |
| F. A gateway and controller that were cut off together kept playing after the adoption | `stale_audio` of 373 ms | Playout pauses without acknowledgements and caller audio |
| G. A key was committed before earlier speech that awaited its final | "9 yes i approve" | Words are ordered by frame |
| H. A gateway in a cut-off zone still heard its controller, and kept its Twilio streams | 5 calls dropped | Controllers without a quorum do not count. The fix for I undid this once |
| I. Healthy gateways closed their streams after short stalls | 20 calls lost 3.7 s | A controller that names the gateway cancels the verdict |
| J. Calls stayed on a controller that was cut off from the log | 24 calls dropped | New failover damping held calls while all controllers reported overload. Calls now leave if another controller has a quorum |
| K. A healthy gateway closed a stream while all controllers were down | 12.5 s lost | Isolation needs two failed probes |
| L. A gap joined parts of two numbers into ten digits, which a new shortcut took as complete | The agent started 620 ms after the third digit | A number with a gap or `<unk>` is never complete |
| M. A woken gateway's abandoned claim closed a live stream | 14 frames lost | The leg's idle time was never reset by audio |
| N. With TLS on saturated cores, healthy gateways close their streams in an outage of all replicas or controllers | 39 calls in three runs, with gaps of 3 to 9 s in those examined | Probes use standing connections. That fixed the outages, but **it still occurs** in the `stalls` mix, whose resets force new handshakes |
| O. With two gateways failing, a new leg took 7 to 9 s | 2 or 3 turns a run were answered after 10 s, on idle cores too | **Not fixed.** The timing fits the gateway timeout, which an earlier fault had raised to 5 s |

Every run, with its seed. `+` is `--tls`, and `known` is the failing command above. Runs had 60 callers
and lasted 180 s, except those on `8cbd601` (36 or 60 callers, 55 or 100 s). The machine was shared with
builds and benchmarks, and in the worst runs the callers fell seconds behind their schedule.

| Commit | Passed | Failed, with the faults above |
|---|---|---|
| `8cbd601` | none+ 978301 | gateways 103673 and 399723 (A), long 498765 (B, C), extended+ 513213 (C), overlapping 302083 (C) |
| `b8a76ac` | known (first round's check), stalls 760221 | known (A, B), gateways 568271 (A), outages+ 629248 (D, and no payout at all), overlapping 173341 (a mistake in the check) |
| `06a2fa0` | | known (A, B), gateways 538367 (A), overlapping 660128 (F), extended+ 191042 (E, G, and the proxy's TLS mistake) |
| `484c320` | known, gateways 420233 | storage+ 203766 (D, E, G) |
| `53bc663` | storage+ 203766, extended+ 575902, outages 624556 | overlapping 660128 (A), long 689048 (A, H) |
| `1c3a337` | basic 372342, storage 25667 | stalls+ 654604 (I) |
| `309a8ee` | long 424605, overlapping 956177 | stalls 707783 (I) |
| `20d3165` | stalls 707783, stalls+ 654604 | long 689048 (H) |
| `8251986` | gateways+ 510155, outages 829491, storage 585665 | |
| `bcee08a` | long 689048, overlapping 760352, stalls 62212 | |
| `3949365` | extended+ 668758, gateways 917984, storage 663432, outages 95677 | known (J), outages+ 980789 (K) |
| `c19165b` | known, long 689048, outages+ 980789 | |
| `d8abd20` | long 659187, overlapping+ 161128, stalls 445963 | |
| `e7a8d55` | known, basic+ 967352, extended 879911, long+ 65734, outages 487784, stalls 755360, storage+ 327832 | overlapping 537267 (L), gateways+ 396762 (M) |
| `ab06c17` | known (both versions of the check), basic 379544, extended+ 921284, long 92463, gateways 947945, storage 971260, overlapping 537267, gateways+ 396762 | outages+ 114978, overlapping+ 777914, stalls+ 709237 (all N) |
| `ab06c17`, at low load | outages 341248, overlapping 986253, stalls 198607 | |
| `684d4f8` | known, basic 598622, extended 987472, long 503578, outages+ 143341, overlapping 976179, storage 233714, outages+ 114978, overlapping+ 777914 | gateways 780651 (O), stalls+ 666079 and 709237 (N), long 689048 (see below) |
| `000e36d` | known, basic+ 490958, extended 847042, long 69668, outages+ 489120, overlapping+ 781207, gateways 707037, stalls+ 791662, storage 978965, gateways 780651 | |

### Result on `ab06c17`

On `ab06c17`, the known case and a new seed of each mix ran at once on 16 shared cores, at a load
average of 47. They had 1,010 faults, 1,426 calls, 4.6 million caller frames,
5,785 takeovers, 333 re-INVITEs, 5,980 key presses and 651 payouts. Outages dropped
193 calls. **Six runs passed and three failed**, all with fault N and nothing else.

Each isolation probe opens a new TLS connection, which must be answered within 1.5 s. To test whether
slow proxies were the cause, the three seeds ran again with the proxies' event loops timed. At a load
average of 22 the longest iteration took 0.2 to 0.5 s, and N did not occur. On one core it took 0.8 s,
and N recurred. That supports the explanation, but the failed runs themselves were not timed, and they
count as failures.

### Result on `684d4f8`

On `684d4f8`, thirteen runs shared 16 cores at a load average of 62, and the callers fell up to 11 s
behind. That was more load than intended. **Nine passed and four failed**, all over Twilio. In long 689048
one stream ended on a healthy gateway while its caller was 9 s late; which side closed it is unknown.
No run lost a frame that had reached a healthy gateway, or broke another safety key.

The four seeds then ran on nearly idle cores. O recurred, and the other three passed, which does not
cancel their failures. A first attempt at those three was void, because a SIGHUP killed some nodes.

### Result on `000e36d`

On `000e36d`, the known case and a new seed of each mix **all passed**, at a load average of 23. They had
1,245 faults, 1,493 calls, 4.7 million caller frames, 6,197 takeovers, 368 re-INVITEs,
6,052 key presses and 692 payouts. Outages dropped 169 calls. That commit differs from
`684d4f8` only in two format versions, so N and O remain. Seed 780651 passed this time, and has
failed in two of its three runs.

## Third round: many more seeds

Nine runs for each commit had been too few. Ten `gateways` runs at a time found a new fault in nearly
every batch. N reproduced reliably once a whole run was confined to one core.

| Fault | Evidence | Fix |
|---|---|---|
| N | 33 and 38 streams closed in two runs on one core | A failed probe counts less while messages are late or a handshake is pending. Then none closed in six such runs |
| O | 780651. The timeout was one of three causes | One delay raises the timeout to 1.5 s, not 5 s. An idle gateway that no controller lists starts to probe. A gateway that cannot receive no longer sends full batches, which made it count as live |
| P. The apology played in a protected pause | 6 calls whose audio arrived at half speed | It counts silent audio, not elapsed time |
| Q. A key press that spanned a re-INVITE was logged twice | 69362 | The new leg ignores a press that started before its first packet |
| R. Retained frames were logged after later ones | 123776, just after provisional legs were added | The log has each leg's carrier sequence ([leg claims](leg-claims.md)) |
| S. A slow handover kept 1.4 s unlogged when its target failed | 699564+ | The old leg ends by a timer, not at a further claim |
| T. A gateway died between the close and its BYE | 589398: a silent line for 18 s | The controller asks two other gateways to send it |
| U. The recovery window began when any gateway returned | 105983+: 5 calls lost 4.4 s | It ends 4 s after the outage. There is no unit test for this |
| V. **An unheard amount was paid.** The offer was discarded during the apology, but counted as played | 321473 | Playout stops with the leg |
| W. **The same, after RTP was lost both ways** | 6 of 6 calls of a probe written for it | After any gap or new leg, the offer is repeated before an approval counts. That costs her a second yes |
| X. A gateway waited out a 5 s backoff after the controllers had returned, and was killed | 238133+: 13 calls lost 15 s | The end of an outage ends the backoff. An outage of only one of several log groups does not yet |
| Y. A BYE after RTP had stopped released a held payout | Read in the histories of a starved benchmark | The gateway logs a gap first |

The fix for N was wrong twice. Deferring the verdict for any unanswered new connection let one restarted
peer keep a cut-off gateway's streams open for 9 s (687820, 74940, 690961). Requiring most handshakes to be
pending then closed 7 streams, probably because the verdict came as soon as one finished.

The shorter timeout was compared with the old one with all nodes and 40 busy loops on one core, three
seeds each. Both lose frames there, old 36,000 to 107,000 and new 45,000 to 70,000. In a further run the
kernel's receive buffers overflowed. With six busy loops neither lost any.

| Commit | Runs | Failed |
|---|---|---|
| `fc8587b` | 42 | outages 321473 (V), gateways+ 105983 (U), and `unanswered` in gateways 74940, long+ 51050 and overlapping+ 714637 |
| `eb6cc94` | 36 | gateways 74940; outages+ 238133 (`coverage`) |
| `47ed8c7` | 37 | gateways 74940; outages+ 238133 (X and `coverage`) |
| `b1f4f42` | 16 | outages+ 238133 (`coverage`). 74940 passed by its timing, without a fix |

In 74940 a turn is in its 4.2 s wait inside a number when its gateway freezes. The carrier takes 8 s to
bring the call back, so the 10 s have passed before Kiln has a stream. In 238133 the outages leave no time
for a SIP or ingest payout. The check was not changed for either. In 51050 two ingest calls stuttered
for 10 s while a replica caught up, on an overloaded machine; the cause is unknown, and it did not recur.

## Fourth round: slow links, line faults and two log groups

The old mixes had nearly stopped finding faults, with one log group or two. The `delays` mix and
`--line-faults` each found some in their first runs.

| Fault | Evidence | Fix |
|---|---|---|
| Calls stayed on a controller with slow links, a known defect | delays 3587: 3 turns unanswered | `3de5c6c` |
| AA. A gateway with slow links kept its calls silent for the whole fault | 21 turns in delays 3587 and 12786 | `c22a671`. Both then passed |
| AB. A key press after suppressed silence was logged up to 3.6 s early, so the agent started inside a number | none 30516 | `1392eac` |
| AC. **A payout despite "wait".** A SIP hold hid the loss just before it, and discarded packets that awaited reordering | none 29880 showed the discard, and basic 6975 the hidden loss. A probe that loses each objection and then holds paid 3 times in 70 s | `1392eac`. The probe then passed |
| AD. **A payout on a fragment.** The line ended after the first word of "yes if it is more" | overlapping 871274, by chance at the run's end. `disconnect` was added for it | `ad5ab1c` |
| AE. An adopter applied a stale hold state to packets that overtook the carrier's answer | gateways 182487: a frame lost, and a frame of music logged | By `76b4e90` |
| AF. After a hold, the agent stayed silent while the carrier suppressed her silence | gateways 182487: 2 turns unanswered | By `76b4e90` |
| AG. Calls on the gateway of a slow zone neither change controller nor leave it | delays 771937, twice: 2 turns unanswered. Probably the quick link to its own zone's controller, which is not ready, prevents the handover | `502d552` |
| AH. The apology advances during a SIP hold, so she hears it from the middle of a word | 14 holes in outages 87883 and long 400619 | `990fc56` skips the rest. Pausing it instead held 7 callers of 400619 on a failed call for over 20 s after the outage |
| AI. Calls waited 2.5 s on a controller that sent heartbeats but received nothing, and lost those frames when their gateway failed too | overlapping 251430 and 726354 | They leave after 600 ms. The check's 2 s limit was kept |
| AJ. With eight digits from an earlier turn, the first two of a retyped number ended the turn. The agent spoke inside her number and looked up the joined digits | outages 410179 | `f701e94` |
| AK. After a handover over slow links, the old gateway played 16 more frames, some over speech that only the new one received | delays 611070 | `ce0eb56` |
| AL. No `BYE` was sent when the gateway and the controller were paused 30 ms after the goodbye | long 211792 | `7da17bb` |

Every run is counted, including six short ones. "Check" marks a run that failed only by a mistake listed below.

| Commit | Runs | Failed |
|---|---|---|
| `aff900d` | 37 | none 30516 (AB), outages 238133 (`coverage`), none 22654 (check), delays 3587 (AA), delays 12786 (AA), none 25226 (check), none 18313 (check), basic 6975 (AB, AC, and a frame skipped after a hold), none 29880 (AB, AC) |
| `3de5c6c` | 20 | overlapping 871274 (AD), gateways 54728 (AB, AC), none 11 (AC's probe), overlapping 966095 (AD), delays 3587 (AA), delays 522214 (AA) |
| `1392eac` | 22 | overlapping 726354 (AD, AE), storage 657210 (AD), gateways 182487 (AE, AF), basic 823587 (AD), delays 456739 (AD), overlapping 251430 (see below), delays 285056 (check), basic 950503 (AD) |
| `76b4e90` | 18 | degraded 969592 (check), delays 80609 (check), outages 360172 (AD), delays 771937 (AG) |
| `b503fd9` | 13 | outages 87883 (AH), long 400619 (AH) |
| `b2b85a6` | 8 | delays 771937 (AG), gateways 352257 (as 74940: 9.1 s without a stream) |
| `2e8fa86` | 12 | delays 139580 (`unanswered` in a slow zone) |
| `502d552` | 5 | None |
| With AI and the first fix of AH | 29 | long 400619 (that fix) |
| `990fc56` | 18 | outages 410179 (AJ) |
| `f701e94` | 42 | delays 611070 (AK), long 211792 (AL), gateways 352257 (`unanswered`) |
| With AK and AL | 15 | None |
| `ce0eb56` | 27 | degraded 301247 (check), gateways 352257 (`unanswered`, 2 of 975 turns) |

The `ce0eb56` runs checked 4,110 calls, 13.9 million caller frames and 1,740 payouts under 2,613 faults, and broke
no safety promise. In 352257, with `--tls` and all line faults, two Twilio calls had no running gateway for 6.5 and
8.2 s. Seed 74940 has one such turn, and passes only if the run has over 1,000 turns. A redirect through Twilio's
REST API could shorten the wait. It was not built: the old stream's `stop` would look like a hang-up.

The rows with 29, 18 and 15 runs were run by the author of those fixes. Ten regression seeds also ran beside builds that
took up to 70% of their cores. Seven failed, five with `frames_lost`, and one did not start. Those eight passed
with less load, and again later. Starving the gateways under `kiln bench` loses frames too, on `aff900d` as on
`502d552`: 28,000 to 783,000 in each of six runs. Two of those runs also had `stale_audio` (6 and 1), which was not
diagnosed. No gateway handed its calls over in them.

### Coverage in long outages

The test was wrong in 238133. Its schedule ends every SIP and ingest call three times, and leaves at most
15.5 s with every role running between two of those outages. Agent audio returned within 1.3 s of
readiness over both transports. Readiness itself took up to 11 s after a restart, with TLS on saturated
cores, but the next fault waits for it, so that takes no time from the calls.

Dropping the requirement or shortening the outages would have weakened the test, so the run now continues
until each transport has a payout. The first version extended it by each outage's time until readiness.
A second model's review showed that a slow recovery then bought its own extension, so only the injected time
counts. The seed passed with both versions, after 33 and 47 more seconds. Power 216323 passed without either.

### Mistakes in the new checks

- The ingest client first left a controller for late audio in every mix. On overloaded cores those takeovers
  broke `admission` before any fault. It now does so only in mixes with delays, and at first not in `degraded`.
- Suppressed silence passes in real time, but pauses and the payout's hold were counted in sent frames. Late
  callers objected after 147 to 149 frames but 3.04 to 3.17 s. A network delay would look the same to Kiln.
- The ingest client ignored `lacks_quorum`, and in degraded 301247 drew cut-off controllers for 10 s. A review
  doubted that cause, so eight runs were traced. Each dropped a call. All 187 resumes to a controller
  without a quorum timed out, and all 224 others succeeded within 1 s. Retries now follow the hint, and the seed passed three times.
- Time on hold counted toward the 10 s for a reply, and loss of hold music counted as a hidden loss.
- The carrier's own reordering let a request for a hold overtake the frame before it.

## Planted bugs

Four of `crates/kiln-sim/planted-bugs` were built into the binary and run with 50 callers for 2 to 3 minutes.

| Bug | Mix | Result |
|---|---|---|
| The term is in the idempotency key | `storage` | 12 `actions_duplicated`, and three other keys |
| The hold is timed by the controller's clock | `storage` | 2 `actions_uncommitted` |
| The client ignores a frame's stamp | `storage` | Missed. The `stalls` mix was added for this, and reports 7 `talk_overs` |
| A restarted replica answers "absent" | `storage` | Missed twice. The simulator finds it in 45 of 400 seeds, so rely on it for the log's rare interleavings |

## Mistakes in the check

A second model reviewed every correction but the first, which only made the check stricter.

- Any two overlapping faults excused a dropped call. That hid the cut-off gateway. Now only the loss of
  a quorum or of a whole role does.
- A repeated agent frame was an error. Controllers retransmit on purpose and the fence drops the copy,
  so the copy must now equal the frame that played.
- The last 25 frames of a call that the agent ended could be missing. The stream stays open until the
  close is durable, which took 5 s in an outage. The bound is now the agent's last frame.
- A killed gateway could lose 500 ms of frames. While its controller is also failing, it has up to 2 s
  in flight.
- SIGTERM reached a process milliseconds after its start, before it had a handler.
- Frames produced between two Twilio streams were charged to the earlier gateway. Now each written frame
  must be logged, and a stream may end early only in its gateway's fault or after the apology. That
  second rule found the last two faults.

In the second round, a second model reviewed the first three of these corrections, which changed
existing checks, and found the last.

- A stream's close was timed by the frame's schedule, which late callers missed by 2 s. It is now the
  time of the send.
- A talk-over was judged by the lower bound of a frame's arrival, which blamed frames read after the
  word. Both bounds must now lie in it. An overlap shorter than the read's delay, at a word's end, is missed.
- A paused gateway's last frame counted as disorder when it woke. That is the documented exception, so
  up to five frames are now counted apart, as `held_frames`.
- The silence after `#` counted as a word, although that key ends the turn.
- An INVITE that timed out shared its RTP port with the next attempt, so two calls reached one caller.
- With TLS, the proxy kept a dead node's connections open for 30 s, awaiting `close_notify`.
- Any loss was excused in an outage of over 10 s, although the guarantee had become stricter.

## Wrong guesses

- Reply p90 was 1,020 to 1,040 ms without faults, with p50 at 665 ms. Machine load was the first
  suspect, but a run with no rewinds had the same figure. These callers pause for up to 3.6 s, and the
  documented policy gives slow callers a longer wait, which is the likely cause. So the check does not
  judge latency.
- The fourth fault looked like a `Detach` that was not sent. The two legs always began 200 and 100 ms
  before the recorded end of a partition, which pointed to the connection reset at the heal.
