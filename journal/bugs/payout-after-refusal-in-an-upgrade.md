# Payouts followed "no stop" in a rolling upgrade

**Found by** an independent test of the fixes, by a model. In an upgrade from 0.2.0, with 0.7 s for each S3 request, six payouts were sent after the caller had refused.

**Cause.** Release 0.2.0 sends a payout whose release is stored, even if the caller refused while it waited for the archive. That is [fixed](sent-after-own-refusal.md).
The same script was run again, and named the controller that logged each release:

| Run | Calls | Payouts after a refusal |
|---|---|---|
| From 0.2.0 to this release | 122 | 3, each by a controller that still ran 0.2.0 |
| From this release to itself | 134 | 0 |

**Fix.** None is needed. The defect lasts until the last controller is upgraded.

**Test.** `refusal_stops_an_unsent_action_whose_release_is_already_stored`.
