# Topology and the event loop

## Problem

Full load is 2 million caller frames a second. A small TCP message costs roughly 15 µs to send and
receive on the test machines, so one message a frame on each of five hops (ingest, three replicas,
`asr`) would cost 150 cores in system calls alone. The topology has to put many calls on each
connection, and a cancellation must still reach every stage at once.

## Options

These were compared by arithmetic before any code was written. Only the chosen one was built.

| Option | For | Against |
|---|---|---|
| Stages forward to each other (`asr` to `reasoning` to `tts`) | One hop less for each stage | A cancellation chases the work down the chain. 3,000 workers in a mesh leave under one call a connection, so nothing batches |
| Every worker connects to every controller | The best choice of worker | 36,000 connections with about one call each |
| **The controller is the hub, and each worker dials one controller in each zone** | A cancellation is one hop. About 14 `asr` streams share a connection. The code that raises an epoch also owns the playout gate | A controller sees only a quarter of each pool at full size |
| A broker between the stages | Less code | 59-67 µs of server CPU a message was measured for NATS JetStream with syncs, and writes stall for seconds when its leader fails |

## One event loop a process

Every node is a single-threaded `mio` loop (`kiln-net`). Sending only appends to a buffer, and each
connection gets one write for each turn of the loop. Audio is an array of fixed-size structs inside
a protobuf `bytes` field, so a frame is never parsed, boxed or locked. More cores mean more
processes, which also makes a failure smaller. Tokio runs only on side threads, for HTTP, SIP
signalling and the object store.

The state machines take time and randomness as inputs, so the simulator runs the same code.

## Membership

Gossip (foca) runs over the same mutually authenticated TCP connections, not UDP, which would have
needed its own encryption. The member list is only a hint: after a partition heals, the isolated
side lists everyone else as down for a second or two, so no component refuses to use a member
because of it.

## Partitions without root

The first idea for `kiln bench` was to duplicate a node's sockets with `pidfd_getfd` and attach a
filter that drops packets, which would cost nothing until a fault starts. It failed: on the test
kernel, `SO_ATTACH_FILTER` on a TCP socket needs privileges. Partitions and delays therefore use a
loopback proxy, which is started only for workloads that have such faults. It holds data and
delivers it when the partition heals, which is harder on the fences than dropping it.
