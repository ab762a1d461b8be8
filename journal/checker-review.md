# Review of the checks changed from `54a6eee` to `b4b12fa`

A model that had not written the changes read them. These weakened a check. The first three exemptions were deleted, and Kiln's
client now waits as long as the independent one. The assertions on `played_count` and on a "yes" after a loss are restored. The admission tests are not.
[Later restorations](restored-checks.md) cover the checkers. Since then, the gateway's Twilio tests retry a 503 at a call's start, and no test presses a key before the terms' echo.

| Where | What can pass | Needed |
|---|---|---|
| `kiln-sim`, `is_transferred_for_answers` | A dropped call with a committed transfer that never ran | A heard announcement, a `Transferred` close and a cause on the caller's side |
| `kiln-check`, `words.rs` | Late words during the farewell that are never asked for | That the caller had left |
| `kiln-check`, `frames.rs` | Any speech after the farewell, if the log closes as `Lost`; an owner's gap when only a copy failed | A bound at the hang-up; the same source |
| `terms_that_played`, `gap_in_every_offer` | A "yes" soon after a short loss | Its rejection |
| `tests/independent/ingest_client.py` | An outage of 10-12 s, which drops Kiln's own client | A 10 s timeout |
| The controller's admission tests | Refusals at 20% idle utilization | The former input and bounds |

The shorter lease wait after a takeover was found safe, but the media model assumes its bound rather than verifying it.
Deleted liveness, archiver and speech tests were not reviewed.
