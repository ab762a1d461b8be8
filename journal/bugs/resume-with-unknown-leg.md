# A resume with an unknown leg loses the call (open)

**Found by** an independent test of the carriers and agents, by a model. A client with the right token sent `leg = 1` instead of 0. That was refused, and so was every correct resume after it.

**Cause.** The replicas store the claim with the fence, before the controller has read the log's sources.

**Not fixed.** Both options were rejected on paper. Letting a claim fall would readmit a superseded gateway. Reading the log before the fence adds a round to every takeover, and a source that is not yet on both replicas would look unknown.

**Test.** `known_issue_resume_with_an_unknown_leg_does_not_supersede_the_client`.
