# The catastrophe

`workloads/catastrophe.toml` plays everything at once: growth with long calls, a surge, a silent zone, a failing claims system and half of the `tts` pool.

## The question for separate machines

One machine has played it with 5,000 SIP calls, and with 36 gateways that join. It cannot show whether 88 gateways that join during the ramp end up evenly loaded,
whether over 10,000 callbacks are stored and placed through one archive, or whether a zone's loss drops calls that are minutes old, on hosts that lose CPU.
