# Desks and the webhook before the ring

**Problem.** A cluster had one transfer target, and its webhook came at least 5 s after the call had ended, so the person at the desk answered without context.

## Who chooses the next desk

| Option | Verdict |
|---|---|
| The gateway walks the fallbacks | Three implementations (SIP, Twilio, each native client), and no webhook between two desks |
| The agent, after each failure | Every agent would need the logic, and a platform failure has no agent |
| **The call's state machine** | Chosen. One `TransferStarted` record for each attempt, which a new owner continues. A fallback is one record, so no log can end between a failure and the next desk |

A client repeats its report of a failure until a later frame is acknowledged, and Twilio repeats webhooks. With one target a repetition was harmless; now it would fail the next
desk. So each report names its attempt, which Twilio carries in the URL. SIP has the same race in a late `NOTIFY`, which is matched by its `id`.

## Who sends the webhook

| Option | Verdict |
|---|---|
| The console | One process, which may be absent, and would have to poll every live call |
| A `tool` worker, as an action | It has no transcript to mask, and waits behind a slow claims system |
| When the plan commits, while the agent's last sentence plays | Hides the delay, but a caller's next words cancel that transfer, and a claim's number may come in a later step |
| **The controller's process, from the log, after the last word** | Chosen. It shares the console's masking. The call logs the delivery, so a new owner or the console repeats what is missing, and no second queue exists |

The cost is up to 2 s of silence with a dead receiver. Ringing at the first failure would avoid it, but then one 503 would cost the desk its context.
