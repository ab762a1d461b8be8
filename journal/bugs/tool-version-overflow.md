# Load moved a tool request to a newer version

**Found by** a model that read the code for mistakes like those that the independent test found.

**Symptom.** A tool request went to a newer worker whenever the workers of its own version were busy or in
another zone. Nothing migrates arguments, so that worker could misread them.

**Cause.** Tool requests followed the rule for steps, whose state is migrated.

**Fix.** A tool request moves only when its version has no available worker that has not just failed it.

**Cost.** It may queue on a busy worker while a newer one is idle.

**Test.** `tool_request_stays_on_the_version_that_planned_it_until_that_is_gone` in `kiln-controller`.
