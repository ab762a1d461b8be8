# Upgrading in any order

**Problem.** A controller of 0.2.0 dropped the calls that a new `reasoning` worker served, and only the changelog said to restart the controllers first.

| Option | Verdict |
|---|---|
| `cluster restart` refuses the wrong order | A service restart or a crash starts the new binary without it |
| A new worker refuses every older controller | With the workers' hosts first, no controller has a stage: an outage instead of some dropped calls |
| **The handshake's version decides: adapt, or else refuse** | Chosen. An agent's plans are adapted. A worker that an older cluster file cannot have needed, such as one of a named pool, refuses |

**Wrong guess.** The ignored `is_provisional` seemed the only cause. With the following step merged into the provisional one, a run still dropped 17 of 169 calls, all with
`unknown consent template "deferred"`. The adapter now keeps only the templates that version 2 knows.

**Limits.** On an older controller a yes cannot be qualified while its consequence is announced, as in that release. A call that a new worker has served can move only to a controller
that reaches one, so a host restarts its controllers first.

## Results

`benches/upgrade_under_load.sh` with `--duration-scale 2`: 100 calls, every worker first, on two busy cores.

| Transport, seed | Admitted | Dropped | Other findings |
|---|---|---|---|
| SIP, 8104 | 153 | 0 | A valid run with no violation |
| Native, 8103, twice | 158 | 0 | One violation in both: the agent of 0.2.0, before its worker was replaced, noted a contact number without confirming it |
| Native, 8106 | 163 | 0 | No violation. 42 calls were refused while other clusters shared the cores |
