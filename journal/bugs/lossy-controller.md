# Packet loss at one controller dropped calls in a full cluster

**Found by** `benches/run_namespaces.sh 500 OUTPUT controller=20` on five cores, where the controllers were at their CPU limits. 63 of 454 calls were dropped.

**Cause.** Placement looked for room before health. So once the healthy controllers were full, new calls went to the lossy one, and its calls could not leave,
because an evacuation needs room too. Their audio missed the fence until the callers gave up.

**Fix.** While any controller is healthy, a new call goes to a healthy one or is refused. A call leaves a link that is lossy and has late audio for any stable controller.
After 2 s of late audio from another cause, it needs no room, but still avoids an overloaded controller.

The same run then dropped none of 387. In both the generator was 60 ms late at p99, so their latencies are not valid.

**Cost.** A cluster refuses calls sooner while it avoids a controller.

**Tests.** `new_call_is_refused_if_only_an_avoided_controller_has_room`, `call_without_audio_moves_to_a_full_controller`.
