# A Python worker never reconnected after a controller lost power

**Found by** an independent test of the extension interfaces, by a model.

**Symptom.** 60 s after the controller's restart, it still refused the agent's calls.

**Cause.** The worker only reads an idle connection, and set no keepalive, so it never learnt that the peer
was gone.

**Fix.** It sets TCP keepalive and a user timeout, as the Rust workers do.

**Cost.** One probe every 5 s on an idle connection.

**Test.** `test_connection_detects_a_peer_that_lost_power`.
