# Speech servers and late word times

## Problem

Kiln had no adapter for any speech server, and the worker protocol required every word's length with the first audio, which no vendor promises.
The example worker estimated the lengths. Consent rests on when the terms were heard, so an estimate is unsafe.

## Word times

| Option | Verdict |
|---|---|
| Estimate, and correct later | A word can count as heard early |
| Hold the audio until the clause is complete | Adds the whole synthesis time to each reply |
| Times word by word, with a record for each | Servers run several times faster than playout, so all times arrive within about a second anyway |
| **All times in any one chunk, or none** | Chosen. One record, `SegmentTimed`, if the clause has started by then |

An untimed clause is logged with all its frames in its first word. Every existing reader, an earlier release included, then counts its words after the last frame without a change.

Counting too few words is not always the safe side, which was the wrong first guess:

- The start of the terms was the last frame at which fewer words than the preface were heard. In an untimed clause that is too late, and a loss in the terms would not void the answer. It now uses an upper bound.
- Speech within the first two words of a reply continues the caller's turn. An untimed sentence stays at zero words, so any barge-in would have joined the previous turn. That rule is no evidence, so it uses an estimate.
- An answer must begin 500 ms after the terms. With the terms and the question in one untimed clause, a prompt "yes" was always early. Clauses therefore end with their sentences once a call has seen an untimed one.
- Without times, nothing showed that audio was truncated. It now needs 20 ms a letter. A server that drops only the last word is not detected.

## Connections

| Option | Verdict |
|---|---|
| Many requests on one WebSocket | Deepgram cannot. ElevenLabs closes the socket at a sixth context, and cancelled ones still count. One failure hits many calls |
| A connection for each call | A call's utterances go to different workers, and idle connections use Deepgram's limit: three times as many as are speaking |
| Close the connection at each cancellation | A quarter of the guesses miss, and each would cost the next request a TLS handshake |
| **One request at a time, and a cancelled one runs to its end** | Chosen. Neither vendor stops a started request, so its slot is honestly occupied. A stall is also recorded although a hedge has won |

The HTTP client makes the WebSocket handshake. So TLS, `Retry-After` and the key are handled once, and the key never passes through the WebSocket library, which logs its handshakes at trace level.

A whole utterance runs inside `Endpoints::open_request`, because a later transcript replaces the earlier ones. If only the connection did, a server that fails in mid-stream would need
three failures on each worker before its fallback was used, and a call is transferred after six.

Flux ends a turn at the audio that it has transcribed, not received. The adapter appends 320 ms of silence, waits for an update that covers the utterance, and only then sends `ForceEndTurn`.
That costs a second round trip, but cannot cut a word. Whether the live service needs it is unknown.

A final without words has no `has_speech`, so each cough makes the agent ask again. Declaring it noise would pay after a "no" that the server missed.

## Measurements

The last section has the figures. The first resampler for 24 kHz audio needed 0.61 cores for 200 streams and failed at 500: its dot product was not inlined without LTO.
With plain loops, 500 streams took 0.37 cores. Flux costs the most, probably because it sends the whole turn as JSON four times a second.

Whisper tiny under `transformers serve` heard "you" in half a second of noise, so `kiln stage check` tests that.

## Not done

- No vendor's live service and no real `/audio/speech` server was tried.
- OpenAI's Realtime protocol, which would give partials.
- A local voice detector in front of the servers, which would remove both the invented words and the requests to repeat.
- The load hints that limit speculation come from the default `tts` pool only.

## The adapters' cost, as published in `dcf4490d`

500 streams that speak without a pause, on one core of a shared AMD EPYC: `cargo bench -p kiln-speech-servers --bench adapters`. The latency runs from the last audio to the
final transcript, or from the request to the first audio. It includes loopback and the mock, which answers at once, but neither TLS nor the connections to controllers.

| Adapter; the worst of three runs | p90 ms | Cores |
|---|---|---|
| `deepgram` | 0.6 | 0.34 |
| `deepgram` with Flux | 0.8 | 0.46 |
| `openai` for `asr` | 2.0 | 0.28 |
| `cartesia` | 0.7 | 0.23 |
| `elevenlabs` | 0.8 | 0.24 |
| `openai` for `tts`, from 24 kHz | 1.9 | 0.38 |

`transformers serve` 5.27 with Whisper tiny on two threads carried a spoken call to its payout, with replies after 1.2 to 1.4 s. Its final transcripts took 825 ms at the median, where replies within 700 ms need about 300 ms.
