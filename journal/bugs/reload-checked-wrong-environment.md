# A reload put workers in a crash loop

**Found by** an independent test of the operator's tools, by a model. A new agent's `api_key_env` was exported after the cluster had started.

**Cause.** The command checked its own environment, and nodes inherit the supervisor's.

**Fix.** A reload or restart checks the file again without the variables that the supervisor lacks. It does not adopt their values, because root may run it.

**Cost.** A changed value is not noticed.

**Test.** `reload_refuses_a_setting_whose_variable_the_supervisor_lacks`.
