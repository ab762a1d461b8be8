# An operator's execution could reach the wrong version of a tool

**Found by** a model that read the code. The request carried the version of the call's last plan, so after an upgrade in mid-call a newer tool could misread the arguments.
It was also released, and so counted as sent, when only another agent had a `tool` worker.

**Cause.** The console read the version from the whole log, and a controller's status did not name the agents of its workers.

**Fix.** The request has the version of the step that planned the action. The status has each agent's newest `tool` version, which is checked before the release.

**Tests.** `tool_routing.rs` in `kiln-admin`, and `status_has_the_newest_tool_version_of_each_agent` in `kiln-controller`.
