# Hosts that join and leave

## Problem

An unlisted host refused to start. Going from three hosts to nine took an edit, nine copies and a reload of every host, and restarted every worker.
Each worker chose its controllers from its index in the file, so stopping three of nine hosts left two healthy controllers without a stage in three tries of three.

Four things need the list of hosts: the workers' subsets, the claims system's limit, the log groups' planner, and carriers and autoscalers outside.

## Options for spreading the list

Only the last was built. The others were rejected on paper, for these reasons.

| Option | Why not |
|---|---|
| More fields in the nodes' SWIM identity | It is encoded with postcard, so an older node cannot decode it, and a cluster could not upgrade under load. Workers do not gossip at all |
| A second SWIM ring among supervisors | Every member must listen, so a host with only a worker's certificate could not join without a weaker check. Random probes end in a TLS connection between every pair: 31,000 at 250 hosts. Detection takes 5 s or more, and it has no ordering on which a lease could rest |
| Heartbeats in the archive | 250 hosts would each read 250 objects, and an archive outage would stop membership |
| Three hubs | A host needs no listener, sends 3 messages a second and receives 3 |

The hubs are the longest-running host of each zone, by each host's own view. They hold only what their connections tell them, so a wrong choice costs a connection and nothing else.
The nodes' SWIM stays, as the failure detector of single processes and as the directory of native clients.

| Measured | Result |
|---|---|
| 250 simulated hosts (`membership/tests.rs`) | A new host is in every view within 1 s. At rest, 6 messages a host-second, under 10 bytes each |
| 120 real supervisors with 24 controllers and 558 workers, started together on three cores | Within 25 s every worker had exactly 3 controllers. A supervisor used 0.35% of a core, and a hub 1.2% |

## Workers

The first version kept each worker's subscription to a member's list, and took the union with the supervisor's. That was wrong twice. A subscription to a silent zone goes stale, and
workers with different lists leave holes. And a zone's loss changed the list several times: on a machine with 169 workers, each sorted all pairs again, just when the survivors needed the cores.

Now the supervisor writes the hosts to a file, and signals the workers only if their own zone's worker hosts or the controllers have changed. A failed host's controllers stay for a minute, so a
silent zone wakes no other zone's worker. inotify was no option, because a user gets 128 instances. A worker's key is its index in the file, as in older releases, or else the hash of its name.

Wrong views fail safe: a host that hears nobody counts only its own workers, which then serve every controller.

## The claims system's limit

Dividing by the number of known workers overshoots whenever a new host knows of itself before the others do. A ledger in the archive would be exact, but would give a new host nothing in an outage.
So a host announces a reservation, waits for two zones' hubs to echo it, and then takes at most what the other reservations leave. A random test with joins, failures and partitions checks the sum after every tick.

A lowered grant first stayed reserved for 35 s, the longest that a request runs. At a cold start the first host to reach two zones takes everything, so the others had nothing for 35 s.
Workers now report what they have in flight, and unused slots move in about 2 s.

The limit can be exceeded only if two sets of hosts that each span two zones cannot reach each other for 45 s.

## The autoscaler's runs

`MAX_HOSTS=9 benches/run_autoscaler.sh 66 OUTPUT SCALE FAULTS --transport sip`, one run each, on three cores of a busy machine. The goal was 30 hosts, but 30 idle hosts with every role use
3.5 cores, mostly in controllers, gateways and replicas, and 12 hosts with 210 calls saturated the three cores and dropped 70 calls.

| | No faults, scale 1 | All faults, scale 0.65 |
|---|---|---|
| Hosts | 3, 9, 3, with the first three replaced and no process restarted | 3, 9, 3, two killed |
| Admitted, dropped | 297, 0 | 217, 0 |
| Refused before the overload | 0 | 0 |
| p90 (goal: 660 ms) | **674 ms**; tests shared the cores | 646 ms, and 667 in the fault windows |
| Violations | None | None. 96 frames were lost with a killed gateway, which is declared from second 400 on |
| From a host's start to a ready controller | 3 to 4 s | 3 to 4 s; 24 s for one that started inside the partition |
| To its first call (goal: 10 s) | **5 to 28 s** | **4 to 26 s** |

A call arrives only every 3 to 5 s at this size, and nothing moves a call to a new host, so the first call measures the arrivals. With 160 calls in a third of the time it was 4 to 7 s.
The host with an old disk returned only as the fault run ended, so only `membership.rs` covers that, without load. A host took up to 265 s to leave, which is the rest of its longest call.

The first forecast compared the load with one earlier sample, so the recovery from a short dip could count as growth, and one run added three hosts just after removing three. It now starts from the highest load of five seconds.
The runs above predate that change.
