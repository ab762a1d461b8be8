# A language-model agent with a write speaks only templates

**Problem.** A 500-line word filter withheld outcomes that no tool supported. Five rounds of fixes still passed "Consider yourself
squared up", and withheld true statements about money. Any filter over free text fails on wording that it has not seen.

| Option | Why not, or why |
|---|---|
| More words; a second model as judge | Each is a listener that can be wrong. The judge also doubles the latency |
| Free text until a write is requested, templates afterwards | The model can say "paid" before any tool has run |
| Only questions are spoken | "Aren't you glad that it is paid?" |
| Free text and a true summary at the end | She may hang up first, and has heard both |
| **The model selects among configured sentences** | No word of the model reaches synthesis, so the property needs no understanding. Chosen |

The model selects by a tool call whose argument is an enum, which servers can enforce while decoding. An outcome is not selectable:
the agent says the tool's template when the result arrives. A reply with a tool's field is selectable only while that result exists.

**Cost.** Such an agent cannot improvise, and its first word waits for the whole tool call instead of four words. So an agent without a
write keeps its streamed text: it has no outcome to state. An existing configuration gets a question for each parameter, so it still
works until `replies` are written. Tested with mock models only.

## Responses
The outcome of a write was guessed from about 90 words and the names of nested objects, and was wrong in both directions. The tool now declares
its field and values. A default was rejected: the top-level `status` is `ok` in the very responses that were misread.

## Keys
A redial could repeat a write's key with other arguments, and an endpoint could replay the first answer. Only a call's own writes were compared.
The key now ends in a hash of the arguments, and the business key's sequence keeps the effect unique. The cost is that a repeated write
reports `duplicate` without the first result.
