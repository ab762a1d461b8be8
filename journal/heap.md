# The heap

## Problem
The test machines are nested virtual machines, where a TLB miss walks two sets of page tables, and their kernel
gives transparent huge pages only on request. The allocator was also 10% of a controller's samples. An
[earlier trial](controller-cpu.md) had rejected both mimalloc and huge pages, with a noisier method and because
each worker grew by 7 MiB.

## Options
Cores at 2,000 `peak` calls, in simultaneous runs on four cores each:

| Heap | Controllers | Log replicas | Generator | Workers |
|---|---|---|---|---|
| glibc, two runs (one of them earlier) | 0.66, 0.69 | 0.44, 0.46 | 0.46, 0.49 | 0.77, 0.79 |
| mimalloc with huge pages; workers in one huge page | 0.56 | 0.36 | 0.41 | 0.73 |

- **mimalloc with huge pages: kept** for everything but workers. Huge pages alone gave a controller 12%, so they
  are most of the gain. Each controller grew by about 14 MiB and each replica by 33 MiB.
- **One huge page for a worker's whole heap: rejected** (a696978, removed in b095879). A worker starts each
  wake-up with an empty TLB, so I expected a large gain. It was 7% in the run above. Three later pairs, which
  also differed in other commits, gave 0.48, 0.46 and 0.51 cores with it against 0.55, 0.53 and 0.50.
  It needed a custom allocator, and raised private memory from 1.2 to 2.9 MiB, or by 5 GiB for
  3,000 workers.
- **The main thread's block cache in front of glibc: kept at first** for workers. They took 0.44, 0.43 and 0.41 cores against
  0.51, 0.46 and 0.46. Unchanged roles also differed by up to 12% in those pairs, so its own gain is about 4%. It
  costs 0.4 MiB under load.
- **Unmapping a worker's start-up code: rejected** (6ade9e9, removed likewise). It lowered the resident figure by
  about 6 MiB and freed nothing, because those pages are shared.
- **The block cache and the log writer's prefetch by address: removed.** Both are in da03fc8
  (`crates/kiln/src/heap/cache.rs`, `first_call_address`). The cache had gained 3% in a controller and about 4% in a
  worker, and the address 1% ([controller-cpu.md](controller-cpu.md)). That did not justify a hand-written, unsafe
  free list under every allocation, or an assumption about `Slab`'s memory layout. The removal was not measured again.

The allocator must be chosen before the arguments are parsed, since parsing allocates. It reads
`/proc/self/cmdline` once.

## Second round
Each node of one cluster ran one variant, chosen by its name, so all variants saw the same load and the same noise. Workers' figures repeat within 2%.
Two runs at 3,500 calls, or one at 2,500 for the first three rows:

| Variant | `reasoning`, `tts` workers | Controllers; replicas' loops | Verdict |
|---|---|---|---|
| One huge page for a worker's heap | -6%, -5% | | Kept. It costs 1.2 MB a worker |
| Its stack in that page too | 1% more | | Rejected |
| A larger thread cache in glibc | 0%, 0% | | Rejected |
| mimalloc in workers | -5%, -4% | | Rejected: 7 MB a worker |
| The block cache, with that huge page | -13%, -11% | About -4%; -2%, within the spread of three nodes | Kept |
| Prefetching the stack after a poll | 0 to -3% | Within noise | Rejected |

So both earlier rejections are reversed, in cheaper forms. The huge page needs no allocator: 65 blocks are allocated, and those inside an aligned page are freed again.
The cache keeps its blocks in arrays, so it has no unsafe code. The figures are of the earlier linked lists.

A replica's heap grows by about 640 B a call-second with the records. The purge after bursts took each tenth of that for a burst, and 35 MB were faulted in again every 25 s.
It now needs a tenth within 5 s.

## Cost
A huge-page fault took 0.07 ms if the host still backed the page, but 8 to 11 ms if the guest had reported it as
free. An event loop whose heap grows stalls that long for each 2 MiB; a generator thread did so 1 to 5 times a
second. Never purging did not reduce the stalls, so they come from growth.
