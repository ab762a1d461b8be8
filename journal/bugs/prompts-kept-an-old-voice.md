# The fixed prompts kept the voice of replaced workers

**Found by** an independent test of the operator's tools, by a model. After a reload from simulated models to real speech, the greeting and its recording notice stayed scripted noise.

**Cause.** A controller synthesized its prompts again only when their text changed.

**Fix.** It also does so 5 s after a worker that synthesized one has left. That needs no identity of the voice, so it also covers other authors' workers. A change of `models` also restarts the controllers, after the workers. A controller is not ready without its prompts, so the reload returns only once its host has new ones.

**Cost.** Seven `tts` requests for each agent and controller after such a restart. Calls in those 5 s hear the old voice.

**Test.** `prompts_are_synthesized_again_once_their_worker_has_left` and `controller_restarts_for_other_models_because_it_holds_their_prompts`.
