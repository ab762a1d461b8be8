# The packet ring and the raw socket

## Problem
A SIP gateway took 8.4 µs for each call's 20 ms, two thirds of it in the kernel. [An earlier round](density.md) saved a third with a
ring and a raw socket. `56a70f35` removed them unreleased, because they needed privileges and only saved CPU. CPU now limits the platform.

## Design
A socket filter copies each RTP packet to one eBPF ring, which the loop reads without a system call. A packet that does not fit goes to
its call's socket, so a frozen gateway still keeps 60 s. One raw socket sends for all ports. Without `CAP_BPF` or `CAP_NET_RAW`, that
half uses the call's socket. These differ from the removed code:

| Change | Why |
|---|---|
| The filter reserves a record and copies into it | It copied through a stack that it had to clear. Not measured by itself |
| The drop count is the socket's, less the packets that went to the ring | The old count included a backlog, so the line's losses counted as the gateway's |
| One `bpf` call loads the program, not `aya`'s loader | The loader parses the kernel's type information, in 35 ms. With 700 test gateways on three CPUs, most were not ready in 30 s |
| A gateway that listens on every address sends from `public_ip` | The raw socket needs one source address, so hosts given by name never used it |

## Measurements
`peak` with a ramp of 22 s and 14 s measured, three gateways, and data in memory. The variants ran in turn, on five cores of a 32-core VM
whose others were compiling, which moves every role's cost. So the ratio to the same run's controllers, logs and workers is the better figure.

| 1,800 SIP calls | Gateway µs for each 20 ms | Divided by the others | By itself |
|---|---|---|---|
| Each call's socket (the first run was invalid) | 8.2, 9.7, 10.4 | 0.87, 1.01, 1.02 | |
| Ring | 7.6, 7.8, 9.3 | 0.82, 0.81, 0.78 | -20% |
| Ring and raw socket: the default | 6.3, 6.9, 7.3 | 0.70, 0.67, 0.65 | -16% |

| 1,300 Twilio calls | Gateway µs | Divided by the others | By itself |
|---|---|---|---|
| A write for each mark | 12.4, 11.4, 12.6 | 0.85, 0.84, 0.92 | |
| A mark shares its frame's write: the default (the last run was invalid) | 11.1, 11.1, 13.1 | 0.82, 0.79, 0.88 | -5% |
| And Reno instead of BBR: rejected (the second run was invalid) | 11.6, 9.5, 10.8 | 0.81, 0.95, 0.83 | None |

A C program sent from 1,500 ports on loopback, with cold caches, in three rounds:

| Sender | µs a packet |
|---|---|
| Each port's socket | 5.8, 5.7, 4.9 |
| With "don't fragment": kept for the fallback | 5.9, 5.7, 4.6 |
| One raw socket | 5.0, 4.9, 4.8 |
| With "don't fragment": kept | 5.0, 4.5, 4.3 |
| With `IP_HDRINCL`: rejected, because IPsec policies for UDP would not match either | 4.9, 4.6, 4.2 |
| With `sendmmsg` of 16: rejected, because it separates the fence from the write | 4.9, 4.0, 4.2 |

## Limit
A SIP call sends one packet every 20 ms, which takes about 4.3 µs here. About 1.5 of that is the carrier's receive, which loopback
runs inside the send. With an estimated 1.5 µs of user code, the limit is 5.8 µs, and the default is within 1.1 to 1.3 times that. In a profile,
sends are 58% of the gateway, the rest of the kernel 7%, and no user function is over 3%. Only fewer packets would save much, as
`suppress_silence` does. A Twilio gateway spends 74% in its TCP sends, reads and `epoll`, which puts its limit near 8.5 µs.

Eight cores at 85% allow 13.6 µs for 10,000 SIP calls, and 18.1 µs for 7,500 Twilio calls. So either leaves about 7 µs to the other roles,
which took 9 to 15 µs in these runs. With those, 2,200 SIP calls kept three cores 71% busy, and none was refused. A limit of 12 ms
on the loop's passes instead of 5, and a scheduler slice of 1.5 ms, changed neither the calls nor the cost. All three runs had a late generator.
