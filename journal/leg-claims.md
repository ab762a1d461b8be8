# Claiming a new leg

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

One case remains, and the simulator excuses it (2 of the first 1,500 seeds). If a draining gateway fails
during its own handover, an adoption can win, and the frames that the handover's target retained are a gap.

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
