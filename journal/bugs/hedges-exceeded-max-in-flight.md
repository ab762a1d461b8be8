# Hedges exceeded `max_in_flight`

**Found by** an independent test of the core, by a model.

**Symptom.** A slow claims system got three times the limit.

**Cause.** Both hedges ran under the first request's permit.

**Fix.** Each request of a hedge takes its own permit. That alone never recovered a lost response on a worker with one permit, so there the hedge replaces the request.

**Cost.** With every permit in use, a lost response is recovered later. Not measured under load.

**Test.** `agents/kiln-claims/tests/claims/faulty_systems.rs`.
