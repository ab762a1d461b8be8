# Search, erasure and the console

## Problem
A search must answer within a second among a million archived calls, erasure must really remove data, and neither may burden live calls.

## Search
Figures are from `benches/time_admin.py`: a million synthetic calls on tmpfs, on a busy 32-core machine.

| Option | Result |
|---|---|
| Read every manifest | 50 s, including the index build |
| Search keys in shared archive objects | Not built: erasure would have to rewrite them too |
| A local SQLite cache, fed by change lists that hold only call ids (chosen) | 0.33-0.50 s; 0.01 s with 100 calls |

The time barely depends on the filter. Each search lists the last 15 minutes of change lists, and the benchmark writes all million calls within that window, five times what full load produces.

On the admin code of `ad5ab1c`, with eight cores that other measurements shared, a search took at most 0.25 s and the index build 75 s.

A change list is written before its manifests. In the other order, a crash between the two would leave a call that no replica archives again and no index hears of. The index retries an announced call until its manifest appears.

## Erasure in the index
Without `secure_delete`, all 2,000 erased rows of a test stayed readable in the file; with it, none did.

Wrong guess: we expected page rebalancing to leave further copies, saw a new test fail, and added a `VACUUM` (c76e9d1). The test still failed, because its index had never seen the erasure. Once corrected, it found no copy among 40,000 erased rows of 120,000 without the vacuum, so the vacuum was removed.

## Everything comes from the log
The timeline, the payout evidence and the OpenTelemetry spans are derived from log records. Controllers need no admin protocol, a timeline survives takeovers, and tracing costs a live call nothing. In exchange, times have 20 ms resolution, spans arrive after the call, and only the partials that started an attempt are shown. Tracing is off by default because it needs a collector.

## Under load
With 10,000 live calls (recorded in `62d6918`, and not repeated since), the slowest command or page took 0.58 s in one run and 0.36 s in another. Whether browsing slows the calls is not established: both runs, and a third with the console running but unused, were invalid because the shared machine was overloaded (generator 32-150 ms late at p99). Frame acknowledgement p50 was 451 and 175 ms with browsing, and 235 ms without.

## Response times

Release 0.1.0's worst of five, in seconds, on eight busy cores of an AMD EPYC VM; the index is built once. The archived calls are synthetic 8 s calls on a memory file system, with the index on disk. The script needs Chromium and `playwright`.

```sh
cargo build --release -p kiln -p kiln-admin --bins --examples
python benches/time_admin.py --calls 1000000 --archive-parent /dev/shm
```

| Operation | 100 archived | 1,000,000 archived |
|---|---|---|
| `calls list`, slowest filter | 0.04 | 0.25 |
| `calls show`, `calls export` | 0.01 | 0.02 |
| `actions list` | 0.02 | 0.23 |
| Slowest console page | 0.36 | 0.64 |
| Building the index from nothing | 0.03 | 75 |

`python benches/time_admin.py --calls 30 --long-calls` times calls of 45 minutes, here shortly before `72295ad` on four busy cores:

| Operation | Live | Archived |
|---|---|---|
| `cluster status`, `calls list`, `actions list` | 0.03 | 0.07 |
| `calls show` | 0.11 | 0.24 |
| `calls export` | 0.76 | 1.01 |
| `calls erase` | | 0.59 |
| The console's page of a call | 2.06 | 1.77 |

Without the index, on 1,000,000 calls in an S3 stand-in that delays each request by 15 ms, `actions list` takes 5.1 s and listing the last hour 1.2 s. Erasing one call from 20 minutes of full load takes 6.4 s there. Those calls have no agent audio. `kiln-admin`'s `archive_benchmark` example measures this.

The effect of browsing on live calls is unmeasured. Listing them costs the replicas time, so the console reuses a listing for 1 s for each 10,000 calls.
