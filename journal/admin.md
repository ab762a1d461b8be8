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
