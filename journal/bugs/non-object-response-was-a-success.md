# An empty or non-object response to a payment was announced as paid

**Found by** an independent test of the connectors, by a model.

**Cause.** Such a body had no `status`, which counts as success.

**Fix.** A bare value is its own status, each element of an array is judged, and an empty 200 is unknown.

**Cost.** A tool with consent whose endpoint answers with an empty 200, or with a bare id, is parked.

**Test.** The table of responses in `http_tool.rs` of `kiln-language-model`.
