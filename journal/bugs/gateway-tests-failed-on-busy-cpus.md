# The gateway's tests failed on busy CPUs

A model found this by running many copies of `crates/kiln-gateway/tests/gateway` in parallel. The causes were in the
tests and their mocks, so the gateway is unchanged and the fixes cost nothing.

| Test | Cause | Fix |
|---|---|---|
| `invites_without_an_ack_are_refused_...` | It opened calls until the ACK limit applied. On busy CPUs the gateway was full first, and refused for that reason. | Open 40 calls, and poll with an offer that opens none. |
| `frames_of_a_stalled_call_..._finds_the_dialog_ended` | The mock controller accepted a resume from the gateway that it claimed not to hear, so no adoption followed. | The mock refuses that resume. |
| `frames_of_a_stalled_call_..._has_hung_up` | Silence filled the carrier's receive buffer, which dropped the apology. | Empty the buffer first. |
| `secure_call_is_adopted_...` | The TLS listener got the port of a finished test's controller, whose gateway reconnected in plaintext. | Nodes listen on another loopback address. |
| `adopter_of_a_continuous_stream_...` and three other adoption tests | They waited for any change of the carrier state, which could be the save of the first answer. | Wait for the expected field. |
| `gateway_with_slow_links_hands_over_...` | The mock controller moved the call at the first slow report, which a pause causes too, before the gateway refused calls. | The mock waits for 1 s of slow reports. |
| Twilio tests that post the voice webhook themselves | A CPU-starved gateway answers 503. | Retry, as Twilio does. |
| `gateway_with_one_silent_call_...` | A pause of 2.5 s rightly fails a probe. | Repeat the six answers until a round has no verdict. |
| `recording_session_ends_...` | It sent exactly the 100 packets that it needs. | Send 110. |
| SIP tests that wait for the apology | After a pause, a gateway apologizes only if a packet is recent. | Repeat the packet every second. |

The tests run in real time. A gateway whose iterations take over 40 ms declines adoptions by design, so they still need
CPUs that are not heavily oversubscribed.

## Second round: the suite overloaded its own CPUs

Four copies of the suite ran at once on three CPUs, each with 96 threads. **8 of 20 runs failed before, and 0 of 24 after.**

The guess was that admission's floor of 16 calls refused `invites_without_an_ack_...`. No run showed that: it failed once, and other
tests failed more often. A trace of the event loops showed the common cause: a copy takes 2.4 cores in its first seconds, so threads
waited 1.5 to 3 s for a core. The gateway then rightly timed out, on a lookup of `localhost` or an adoption.

| Change | Runs that failed |
|---|---|
| None | 8 of 20 |
| With standby threads, which add wake-ups | 4 of 4 |
| The mock controller ends a finished test's calls, which ran for a drain's 20 s. And the three fixes below | 4 of 8 |
| And the descriptor table is grown at the start: a wrong guess, reverted | 3 of 4 |
| Instead, at most six clusters run on each core | 0 of 24 |

| Test | Race | Fix |
|---|---|---|
| `invites_without_an_ack_...` | It needed 40 calls before 32 answers were 2 s old | It opens exactly 32 |
| `former_owner_takes_the_call_back_...` | The controller invited the other gateway twice | The owner's re-INVITE must exceed every earlier one |
| `packet_that_overtakes_the_answer_...` | Packets wait only 100 ms for the answer | A call whose answer took longer is repeated |
