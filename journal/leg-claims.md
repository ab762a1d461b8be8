# Claiming a new leg

[Media paths](media-paths.md) have replaced all of this.

## Problem

A claim of a new leg always won. A delayed redirect, an adoption after a short silence, or the redirect
after an apology superseded a running gateway that still had unacknowledged frames. The independent check
and a log-starvation test saw losses of 0.2 to 14 s. A drain was lossless only if 150 ms sufficed.

## Options

| Option | Outcome |
|---|---|
| The request names the leg that it replaces | Not built. It stops delayed requests, but the redirect after an apology names the right leg and still loses frames |
| Append the old leg's frames late | Not built: the log would be out of order |
| Wait until the log has not grown for 300 ms | Not built. A slow log looks like a dead gateway, and every kill pays the wait |
| The controller asks the gateways before it fences | Chosen (b8a76ac). Every gateway is connected to every controller, so the log need not name the holder. It costs one small message for each gateway and claim |

The answer is useful only if the claim cannot be used after a later leg has started. So the leg number is
fixed before the query, and leg `n` is chosen only if a quorum has `n - 1`. A delayed claim then has a
number that the replicas refuse. For SIP, the re-INVITE's CSeq orders handovers as the carrier does.

## Deciding that a gateway has failed

This is where the first version was wrong. The simulator got two competing gateways for it.

| Found by | Fault | Fix |
|---|---|---|
| Simulator, 5 of 1,500 seeds | A controller with a reset, packet loss or a healed partition took a healthy gateway for failed | Controllers publish which gateways they hear, and a gateway objects if the querier omits one |
| Simulator, 3 of 1,500 seeds | After a total power loss or a long partition, the claimant redialled before the holder's TCP had noticed | For 4 s after its own outage, a controller needs every gateway |
| 1,200 SIP calls with all nodes on one core | 1,493 adoptions from slow gateways, 133,811 frames lost | The timeout follows the gateway's recent delays, and a gateway that still sends is always awaited. With the first fix too: no adoption and no loss, in one run |
| Simulator, 1 of 10,000 seeds | The answers are not a snapshot. A handover moved between two of them, and a needless adoption won | A gateway objects to an adoption query that predates its release of the leg |
| Reading | With the first fix, a zone that could only send would block every claim | A cut-off controller's list is ignored |
| Independent check | A gateway that could not receive kept its SIP calls | A client stops sending to a controller that is silent for 1 s |
| Independent check | A retried `Open` logged its dialog in two calls, and the abandoned one was adopted | The dialog is logged after `Opened`, and the 200 waits for it |

## A handover and an adoption at once

If a draining gateway failed during its own handover, an adoption could win, and the frames that the
handover's target had retained were lost. The simulator excused this. Without the excuse, 2 of 3,000 seeds
failed. An adoption's query precedes its re-INVITE, so it says nothing about who gets audio in between.

| Option | Outcome |
|---|---|
| The target refuses a handover after it has consented to an adoption | Not built. A needless adoption would block a drain |
| The target queries the gateways before its re-INVITE | Not built. A paused adopter is not asked, and still moves the audio later |
| Every adoption claims a second leg after its re-INVITE | Not built. It doubles the takeovers of a gateway's failure |
| The adoption's leg is provisional until a second query, which its first frame starts | Chosen (17aaa4a). Only an objection costs a second takeover. The SIP leg outage was 78 / 92 ms in one run like those below |

| Found by | Fault | Fix |
|---|---|---|
| Reading | A handover discarded its audio if the 200 took over 1.8 s | It waits until the leg stalls, and a packet counts as the answer |
| Reading | A call on hold generated frames before the carrier had moved | The hold starts after the answer |
| A new test | A provisional leg yielded just before its own re-INVITE | It does not yield to a gateway that had the audio first |
| Simulator, once it checked legs that end as closed or lost: 5 of 3,000 seeds | After an outage the earliest claim was in a 5 s backoff and blocked the rest, until the call was closed as lost | A blocked claim ends that backoff (3.7 s before, under 0.5 s after, in the test) |
| Simulator, 1 of 10,000 seeds | A later claim on a stalled controller blocked the earliest | The later claimant detaches (2.6 s before, under 0.5 s after) |
| Independent check, then 8 of 400 seeds once both gateways had faults | A gateway returned and logged its retained frames after a later leg's, whose gateway had failed | The log has each leg's carrier sequence, and a lower one is refused (87fd08e) |

The last was my wrong guess: I assumed that objections order the legs, but a failed gateway raises none.
Handovers already had that race, and provisional legs extended it to adoptions. The simulator failed only
one gateway in a seed and did not check the order.

## A superseded adopter's re-INVITE

An adoption's CSeq range comes from its leg number, so a paused adopter loses to a later adoption. It did
not lose to a handover, whose re-INVITE precedes its leg: with the handover at CSeq 101, the adopter of
leg 1 could still send 32769 after the handover had leg 2. A provisional leg that is claimed again has the
same order.

| Option | Outcome |
|---|---|
| Send a re-INVITE when the leg is granted | Not built. A healthy adopter's retained frames would follow later audio |
| Release a leg that gets no audio | Not built. A detached call is adopted only after 5 s, and suppressed silence looks the same |
| Hand the call to another gateway | Not built. After a drain and a failure there may be none |
| Send an `OPTIONS` in the leg's range, and a re-INVITE after 2 s with a working cluster | Chosen. A healthy adopter claims its leg before that |

A handover's target that fails between its re-INVITE and its claim starts no leg, so this does not cover it.

## A gateway with slow links

With 150 ms added to a gateway's cluster links, the fence discarded all its audio, and no change of controller
helped. That was 21 of 24 unanswered turns in the first two `delays` runs (3587 and 12786). The gateway
now hands its calls over. Each target must report a quick link and spare capacity, because a
common overload would otherwise move calls in circles. Both seeds then passed, with the client's
moves off slow controllers, which were not measured apart.

Giving an unclaimed call its own state broke `claim_leg` for two minutes on main. The client's tests all
passed, because none covers legs. The simulator failed 480 of 1,000 seeds, and the gateway's tests failed too.

Ten regression seeds ran after these changes. Two passed, seven failed, and one TLS cluster never became ready.
Builds took up to 70% of their cores, and the callers themselves stalled for over 100 ms in 34 to 172 seconds
of a failed run. All seven had `unanswered`, five had `frames_lost`, and one dropped two SIP calls. No gateway
reported slow links in any of them. The eight then passed with the same binary and less competing load, which
points to starvation but does not cancel the failures. The previous binary was not run under that load.

## Leg outage after a kill

`gateway-kill` at 300 calls, one run each on cores shared with builds; p50 / p99 in ms.

| Version | Twilio | SIP |
|---|---|---|
| Before: 150 ms before each redirect, one scan before an adoption | 269 / 341 | 277 / 336 |
| The query, with 200 ms of grace for a closed connection | 311 / 345 | 246 / 283 |
| Clients redial at once, so 50 ms of grace; adoption after 25 ms | 84 / 116 | 80 / 94 |

The generator was too late for a valid run in the first row and in the second over Twilio. The last SIP
run logged one frame that its caller never sent. Runs with many kills showed the same at the start of a leg,
where a survivor on the same host had reused the dead gateway's RTP port.

## Isolation

A gateway that is cut off must release its Twilio streams, and must not apologize into SIP calls that
have moved. The independent check refuted three of my rules in turn:

- "Apologize only after a recent packet, if the gateway was cut off." A cut too short to be noticed was
  enough for an adoption. The apology now always needs a packet that follows its start.
- "A probe without an answer in 750 ms means isolation." Short stalls covered a probe, and healthy gateways
  closed all their streams. A controller's list of live gateways now counts as an answer, and two probes
  must fail. That was not enough in an outage with TLS, where each probe opened new connections.
  Probes now use standing ones.
- That made a partitioned zone's own controller vouch for its gateway. It now counts only with a quorum.
  A gateway cannot tell this from the loss of both other zones, and gives up its streams then too.
