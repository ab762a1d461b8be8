# A port for each call, and continuous RTP

## Problem

Calls shared ports, and a packet's source address selected its call. An INVITE without SDP was offered an occupied
port, so one caller's "yes" approved another's payout. A carrier that sends from another port than its SDP names could
not be served at all. Some carriers also stop sending when they receive no RTP.

## Ports

| Option | Result |
|---|---|
| Share, but give an INVITE without SDP its own port | Fixes the report. NAT or a changed answer can still give two calls one source. Kept as `sip.share_rtp_ports` |
| Learn which carriers are symmetric, and share for those | Not built: NAT may keep its ports until the first collision |
| A pair of ports for each call | The default. No source address can reach another call |

`kiln bench --workload peak --calls 2000 --transport sip --duration-scale 0.3` on `2880684`, with the generator on the same
8-core VM, carried about 1,650 calls. Three seeds:

| Setting | Gateway cores | Mean against the default |
|---|---|---|
| Default | 1.54, 1.56, 1.38 | |
| `share_rtp_ports` | 1.14, 1.20, 1.08 | -24% |
| `suppress_silence` | 1.13, 1.16, 1.00 | -27% |

My first version never closed a port, and searched the whole range when none was free. Three gateways on one host then
exhausted it, and `gateway-faults` with 2,000 calls and their copies dropped 3,041 calls. Surplus ports are now closed, the search
is bounded, and a local cluster has a larger range.

## Attempts to win the CPU back

At about 1,000 calls, a gateway spent 50% of its time in `sendto`, 16% in `recvmmsg` and 6% in `epoll_wait`. No function of its
own took over 2.4%, and the tone detector took 1.5%. So user code bounds any gain at about a quarter. More needs a packet ring
instead of sockets, which needs privileges. [One was built later](density.md).

These ran in simultaneous pairs, in a debug build on a busy machine:

| Change | Gateway cores without | With | Kept |
|---|---|---|---|
| Refuse a call without a SIP transaction. `overload`, 300 calls | 0.58, 0.61 | 0.43, 0.46 | Yes |
| Send silence when a packet arrives, while its socket is cached (`7b20ba3`). `peak`, 720 calls | 0.65, 0.64 | 0.65, 0.66 | No |

A third pair of each was invalid. I expected 8% from the second change. Its baseline kept the longer timer, so I ran three more
pairs without that; they admitted different loads and showed no gain either.

48 idle gateways used about 0.01 core each. Gossip's timers were 2% of that and all sends 3%, so I left its standing connections.
