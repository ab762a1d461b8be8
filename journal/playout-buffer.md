# A playout buffer inside the fence

## Problem

7-10% of turns stuttered on separate machines. Frames were played on arrival, so any stall of 60 ms was
heard. A buffer is hard to fit, because a frame expires 80 ms after its stamp.

## Design

The controller sends 40 ms ahead and the client paces the frames on one timer wheel. A waiting frame
would use up its stamp, which only moves the intolerance of stalls from the controller to the client. So
a frame is checked against the newest stamp of its consecutive run: the epoch was live and the gate open
then. `Pause` recalls the buffered frames when she speaks.

| Simulated `peak` on [slow links](network-latency.md), two seeds | Stutter | Barge-in p90 |
|---|---|---|
| No buffer | 5.8%, 9.1% | 76 ms |
| Buffer | 2.4%, 2.3% | 78-79 ms |
| Also resend only after the uplink's backlog is read | 1.2%, 1.1% | 78 ms |

The last row fixed an old fault. After an uplink stall, the `Rewind` was in the middle of the backlog, so
the audio was resent with a stamp that was already late.

The load generator used 0.27 cores instead of 0.25 at 2,500 calls, and controllers 0.42 in both. That is
one pair of simultaneous runs, both invalid.

## What remains

Real `sip` runs on the delay line stuttered in 9.5% of turns before, 8.7% with the buffer alone and
3.2-5.8% with both changes, against a goal of 0.5%. With only the caller's hop delayed, and no buffer, it was 3.1-5.3%.
Stutter is measured from arrival times at the caller, who has no jitter buffer, so nothing in the
platform can hide a stall of the gateway or of that hop. One run with Reno instead of BBR gave 3.1%
instead of 5.0%, which is within the spread between runs.
