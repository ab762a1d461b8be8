# Baseline

The tag `baseline` is commit `c186934f8c95d5f159f064c94a5e7aaab23d9277`. Later work is measured
against it.

```sh
cargo build --release
target/release/kiln bench --workload peak --calls 1000 --transport ingest
target/release/kiln bench --workload peak --calls 1000 --transport twilio
```

One run each, with the workload's own seed, built without link-time optimization. Each ran on its
own 8-core AMD EPYC virtual machine. The two machines differ in speed, so the CPU columns do not
compare the transports.

| | `ingest` | `twilio` |
|---|---|---|
| Violations | 0 | 0 |
| Frames read back | 5,243,583 | 5,243,174 |
| Mean concurrent calls; refused; dropped | 1,000; 0; 0 | 1,000; 0; 0 |
| Unanswered turns | 0 of 7,706 | 0 of 7,705 |
| Payouts paid of approved | 381 of 386 | 379 of 384 |
| Voice-to-voice p50 / p90 / p99, ms | 677 / 738 / 3,113 | 679 / 729 / 3,115 |
| p90 of the worst 10 s window, ms | 856 | 945 |
| Cut-offs | 0.51% | 0.51% |
| Early starts | 2.56% | 2.50% |
| Barge-in to silence p90, ms | 33 | 35 |
| Frame acknowledgement p50 / p99, ms | 30 / 51 | 35 / 75 |
| Dead work | 0.82% | 0.82% |
| CPU cores: gateway, controller, log, worker | 0, 0.60, 0.39, 0.49 | 0.76, 0.41, 0.27, 0.35 |

The baseline misses the 700 ms goal. It is not a naive first version: batching on every hop, packed
frames and one event loop per process were in the first design (see `topology.md`), and takeover,
recovery and SIP had already been written. So the gains measured against it are those of later
tuning alone.

## Against the later code

`kiln bench --calls 4000 --threads 3 --duration-scale 0.5`, alternating `baseline` and `bc8c11b`
three times on each of two 8-core VMs, with a fresh seed for each pair. Ranges are over six runs.

| | `baseline` | `bc8c11b` |
|---|---|---|
| Valid runs (the others had a late generator) | 1 | 6 |
| Violations | 0 | 0 |
| p90, ms | 716-758 | 677-685 |
| p90 of the worst window, ms | 755-912 | 682-716 |
| Cut-offs | 0.30-0.37% | 0.26-0.36% |
| Stutter | 1-45% | 0-3% |
| Controller cores | 1.30-1.37 | 1.12-1.20 |
| Log cores | 0.70-0.76 | 0.65-0.71 |
| Worker cores | 1.51-1.66 | 1.52-1.68 |
| Generator cores | 1.35-1.48 | 0.92-1.00 |

Each commit ran with its own callers and checker, which the measurement audit changed in between.
The baseline's one valid run is the fair comparison for latency: 716 ms against 677 ms.

## Against `e7a8d55`

The same command, alternating three times on one 8-core VM. All six runs were valid, without violations.

| | `baseline` | `e7a8d55` |
|---|---|---|
| p90, ms | 706-721 | 646-647 |
| p90 of the worst window, ms | 787-849 | 659-669 |
| Cut-offs | 0.29-0.40% | 0.29-0.31% |
| Early starts | 1.9-2.2% | 2.2-2.5% |
| Stutter | 0-1.4% | 0.05-0.14% |
| Controller cores | 1.22 | 0.60-0.65 |
| Log cores | 0.75-0.77 | 0.50-0.55 |
| Worker cores | 1.24-1.25 | 0.72-0.81 |
| Generator cores | 1.37-1.38 | 0.52-0.56 |

The median fell by 40 ms, mostly because the default wait is shorter.
