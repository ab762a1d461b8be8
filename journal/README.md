# Journal

Each entry records one design decision: the problem, the options with their measurements, and the choice.
Entries describe the code at the time they were written. The [manual](../README.md#documentation) describes it today.
[`bugs/`](bugs) has one file for each bug, with its cause, its fix and its test.

## Goals and results

- [The main job](main-job.md): the figure by which Kiln is judged, and its target.
- [Baseline](baseline.md): the commit that later work is measured against.
- [Topology](topology.md): one event loop in each process, with batched messages.
- [Work stealing](work-stealing.md): why a controller has one thread.
- [One machine](one-machine-scale.md): how many calls 32 cores hold.
- [Density](density.md): the same with recorded agent audio and continuous RTP.
- [Many machines](many-machines.md): the first runs of 40,000 calls on separate machines.
- [Full size](full-size.md): where the time goes at 40,000 calls.
- [The catastrophe](catastrophe.md): growth, a surge and three faults in one run, and what it showed.
- [Network latency](network-latency.md): the latency goal with real round trips.
- [The round's goals](round-goals.md): each goal beside its measured runs.
- [Earlier results](earlier-results.md): figures of builds that have been replaced.

## Turns and playout

- [The epoch](epoch.md): how the results of a cancelled guess are discarded.
- [Speculation](speculation.md): when `reasoning` and `tts` start.
- [The turn policy](turn-policy.md): how long to wait before answering.
- [Voice detection](voice-detection.md): telling the caller from noise and echo cheaply.
- [Streamed steps](streamed-steps.md): playing a reply before its plan is complete.
- [A playout buffer](playout-buffer.md): buffering audio inside the fence.
- [Two fence ages](two-fence-ages.md): playing through a controller's pauses.

## Consent and actions

- [Consent](consent.md): why the platform, and not the agent, judges an approval.
- [Closed approvals](closed-approvals.md): which answers approve.
- [Release in the call](release-in-the-call.md): a payout is released during the call, or by the executor.
- [Sequence appends](sequence-appends.md): storing a business key's entries without listings.
- [Background actions](background-actions.md): notes that do not delay payouts.
- [Claims outage](claims-outage.md): taking reports while the claims system is down.

## Agents

- [Several agents](several-agents.md): routing by number, and versions of an agent's state.
- [The claims agent's grammar](claims-agent-grammar.md): understanding everyday speech.
- [Closed confirmations](closed-confirmations.md): a yes-or-no question before every consequence.
- [First](closed-confirmations-blind-test.md), [second](closed-confirmations-second-blind-test.md), [third](closed-confirmations-third-blind-test.md) and [fourth](closed-confirmations-fourth-blind-test.md) blind tests of those confirmations.
- [Holding a yes](held-yes.md): leaving time to qualify a confirmation.
- [Evidence in the hold](evidence-in-the-hold.md): interjections, invented words and ambiguous answers, and what no listener can tell.
- [Read-back](read-back.md): accepting a spoken policy number.
- [Dialogue limits](dialogue-limits.md): making every dialogue end.
- [Reply length](reply-length.md): the `tts` load of the agent's wording.
- [Questions as data](questions-as-data.md): questions and languages in files.
- [Templates only](model-speaks-only-templates.md): why a language model with a write tool cannot speak freely.

## Models and workers

- [Worker choice](worker-choice.md): choosing a worker without coordination, and hedging.
- [Model requests](model-requests.md): fewer requests for each turn.
- [Synthesis load](synthesis-load.md): how a reply is split into `tts` requests.
- [Pool shortage](pool-shortage.md): which work yields when slots run short.
- [Model endpoints](model-endpoints.md): concurrency limits and fallbacks.
- [Real speech](real-speech.md): speech models inside the binary.
- [Real speech's latency](real-speech-latency.md): reaching 700 ms with them.
- [The recognizer](recognizer.md): a streaming recognizer that was not shipped.
- [Speech servers](speech-servers.md): vendors' protocols, and late word times.

## Admission and overload

- [Admission](admission.md): refusing calls before CPU or workers run out.
- [Budgets](budgets.md): each resource's limit, priority and shedding.
- [Disk overload](disk-overload.md): a disk that cannot keep up.
- [Overflow](overflow.md): queues and callbacks without a controller.

## Failover

- [The link monitor](link-monitor.md): one failure detector and one placement function.
- [Client failover](client-failover.md): leaving a failed controller without stale audio.
- [Failover time](failover-time.md): what delayed takeovers.
- [Takeover snapshots](takeover-snapshots.md): a takeover whose cost is independent of the call's age.
- [Media paths](media-paths.md): input is a set of sources, and output has one owner.
- [Leg claims](leg-claims.md) and [SIP adoption](sip-adoption.md): the designs that media paths replaced.
- [The gateway mesh](gateway-mesh.md): its cost, and moves that cause further moves.
- [Dead air](gap-dead-air.md): the silence after a gateway fails.
- [A silent zone](zone-partition.md): a zone that closes no connection.
- [Drops in a zone's loss](zone-loss-drops.md): their causes at full size.
- [Stalls and shedding](stall-drops.md): moves, fillers and apologies while the log or a pool is short.
- [Packet loss](packet-loss.md): masking it between machines.

## Carriers

- [Carrier failover](carrier-failover.md): signalling for copies and frozen gateways.
- [Carrier input](carrier-input.md): renumbered streams, keys and translated sources.
- [Carrier requests](carrier-requests.md): reaching the carrier, and answering its probes.
- [Carrier limits](carrier-limits.md): moving a zone's calls through a rate limit.
- [RTP ports](rtp-ports.md): a port for each call, and continuous RTP.
- [SIP hold](sip-hold.md): losses around a hold.
- [Desks](desks.md): named transfer targets, and the webhook before the ring.
- [Gateway standby](gateway-standby.md): covering a stalled core.

## The log and the archive

- [The log's protocol](call-log-protocol.md): a quorum that the writer drives, and incarnations.
- [Clean restart](clean-restart.md): restarting a replica while a zone is lost.
- [Uneven replicas](uneven-replicas.md): a slow or returning replica.
- [Disposable groups](disposable-groups.md): log groups that hosts form and retire.
- [The log mesh](log-mesh.md): why a writer prefers few groups.
- [Agent audio](agent-audio.md): recording it outside the journals.
- [Direct I/O](direct-io.md): how the journal is written.
- [Archive packs](archive-packs.md): many calls' audio in one object.
- [Archive backlog](archive-backlog.md): surviving an archive outage.
- [Archive damage](archive-damage.md): damage, erasure and search.
- [Archive identity](archive-identity.md): recognizing the wrong archive.

## Operations

- [Elastic membership](elastic-membership.md): hubs and heartbeats instead of SWIM.
- [Cluster identity](cluster-identity.md): keeping clusters apart, versions and reloads.
- [Safe operations](safe-operations.md): operators' tasks that lost data.
- [Upgrade order](upgrade-order.md): upgrading nodes in any order.
- [Administration](admin.md): search, erasure and the console.
- [Operators and masking](operators-and-masking.md): roles, the access log and card numbers.

## CPU cost

- [Call cost](call-cost.md): the CPU time of a call in all roles.
- [Controller CPU](controller-cpu.md): the controller's cost for each frame.
- [Log throughput](call-log-throughput.md): 2 million frames a second.
- [Log cost](log-cost.md): bytes and memory in short and long calls.
- [Gateway roofline](gateway-roofline.md): the gateway's cost for each call.
- [The packet ring](packet-ring.md): cheaper RTP input and output.
- [Worker wake-ups](worker-wake-ups.md): thousands of simulated workers on one machine.
- [The heap](heap.md) and [the code](huge-text.md) in huge pages.

## Testing and measuring

- [Scripted audio](scripted-audio.md): words encoded in the samples.
- [The load generator](load-generator.md): callers who react only to what they hear.
- [One call host](one-call-host.md): text conversations on the real call.
- [Callers' facts](callers-answer-from-facts.md): simulated callers who answer truthfully.
- [Noisy machines](noisy-machines.md): making one machine behave like many.
- [A late generator](late-generator.md): violations that the measurement causes.
- [The history checker](history-checker.md): checking every frame without keeping it.
- [Checks by meaning](checks-by-meaning.md): judging what the caller meant.
- [Measurement audit](measurement-audit.md), [checker review](checker-review.md) and [restored checks](restored-checks.md): reviews of the checks themselves.
- [Simulation](simulation.md): its faults, its checks and the planted bugs that it finds.
- [Failing seeds](failing-seeds.md) and [lost words](lost-words.md): what the simulation's rare failures were.
- [The log's model](log-model.md): checking every order of events.
- [The independent check](independent-check.md): clients and a checker that share no code with Kiln.
- [The independent check of pools](independent-check-cluster.md): membership, deferred payouts and reports.
- [The check of overflow and shedding](independent-check-calls.md): its promises, runs and ten faults.
- [Power loss](power-loss.md): testing for a missing sync.
