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

The script's `--workers-first` keeps that order. The table below is without it.

## From `e43f86a1`, by the changelog's steps

Three hosts with a supervisor each and a fourth for the claims system, 100 calls for 7 minutes, and three such clusters at once on three cores. The steps end after 220 s with native calls, and after 320-350 s with gateways to drain.

**What had kept native runs from being clean.** The first run by these steps (seed 9102) dropped 6 of 187 calls and had 2 `actions_uncommitted`.

| Finding | Cause | Change |
|---|---|---|
| Drops, five of the six traced | The caller answered the old agent's "I found ... Is that right?" and "Is this a separate loss?" with "please repeat that", until that agent transferred her | The benchmark's caller knows those questions |
| `actions_uncommitted` | The old agent notes a contact number at once, and she corrected it after a pause. It is that release's defect, and the upgrade ends it | The checker excuses it for agent version 3, if she said those digits in that turn: 0 to 3 in a run |
| A drop with seed 9201 | [The migration took a settled refusal for an open objection](bugs/objection-misread-after-an-upgrade.md) | Fixed in the agent |
| A drop with seed 9302 | My first caller denied a separate loss with "no that's not right", which the old agent took for a dispute | She ignores the question, as that release's caller did |

**After these changes,** no run had a drop, a refusal or a violation. The cells are the admitted calls.

| Build | Seed | Native | SIP | Twilio |
|---|---|---|---|---|
| `0a779eae` with the caller of `a037e42c` | 9201 | 239 | 233 | 234 |
| The same | 9302 | 232 | 235 | 233 |
| The same | 9301 | 256 | 250 | 244, invalid: a late generator, beside other clusters |
| `b494d8c9` | 9401 | 243 | 242 | 239 |

With seed 9401, 2 of 75 approvals over SIP were parked at the end of their calls, against a limit of 2%. They were not traced.

Not run: separate machines, systemd, a webhook receiver, a claims system other than the stand-in, and a fault during the upgrade.

## Stored data

`benches/compare_released_data.py` kills a cluster of the old build with 30 SIP callers, and lets each build recover a copy. The new build was `b494d8c9`.

| Old build | Calls | Frames | Parked payouts, each paid once |
|---|---|---|---|
| `da03fc8` | 34 | 94,023 | 3 |
| `54a6eee` | 34 | 105,886 | 4 |
| `e43f86a1` | 34 | 107,596 | 7 |

Frames and recordings are equal, except that `da03fc8` did not store the agent's audio. A call that was live at the kill is closed by the new build, which may add labels and her last, cut-off words,
and parks an approval that `54a6eee` withdrew. With the builds exchanged, the script found that [a rollback was not refused](bugs/rollback-to-e43f86a1-not-refused.md).
