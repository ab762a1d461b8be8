# Requests that reach the carrier, and true answers to its probes

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| A 15 s cut of TCP lost a request if `Contact` accepted no connection | A 10 s `TCP_USER_TIMEOUT` closed the only usable connection | After 10 s the request also goes on a new connection, and the old one lasts 40 s | No timeout: a connection that a firewall has forgotten would lose the request |
| Requests to a peer behind NAT went to its private `Contact` | Only responses used `rport` | The source becomes the dialog's route. That also directs the library's ACK, and an older gateway that adopts the call | Rewriting `Contact`, which changes the request's URI |
| Only a name's first address was tried | The library's resolver returns one | Addresses that fail for 1.25 s are tried last, for ACKs too | |
| `Retry-After` failed a transfer or a move, and lost a `BYE` | Any rejection was final | The request is repeated with jitter. At a rate limit that allows 40 moves in 9 s, all moved in 9.1 s; 18 were lost before | Giving the call to another gateway, which meets the same limit |
| Probes took every gateway of a full cluster out of service | `OPTIONS` reported capacity, which changes faster than a carrier probes | It reports health. A full cluster stayed 99% used | |
| A rolling restart left the carrier no gateway | A drain's `Retry-After: 30` outlasted the restart | No 503 has `Retry-After` | |
| `OPTIONS` got 200 without an RTP port, and each refused INVITE logged a call | The port was assigned after admission | Both are refused while no port is free | |
| Rotating Twilio's token ended calls | A gateway knew one token until its restart | The file may hold two, and is read at each use | |
