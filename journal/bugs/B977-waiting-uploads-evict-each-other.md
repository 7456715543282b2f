# B977. Honest uploads that wait for the collector evict each other

Fixed by [reserving memory](../reserving-memory.md): nothing waits for the collector any more. `TestSteadyUploadsFromOneAddressAreAllAnsweredThoughTheHeapIsOverItsLimit` holds that. The first fix of [B976](B976-uploads-outrun-a-starved-collector.md) had caused it.

## How it showed

Found by a tester who reviewed B976, on real processes. A program embedded a node with a budget of 256 MiB and a public port. It held 520 MiB of its own, under `GOMEMLIMIT=512MiB`.
One address, as of a proxy, sent 30 queries a second for 4 s, each of 1,024 keys and 530 KB. Nobody was hostile.

| | Answered, of 120, in each run | Median time |
|---|---|---|
| That program | **52, 50** | 4.1 s |
| Without the fix of B976 | 120, 117 | under 0.04 s |
| Holding 400 MiB, or with no `GOMEMLIMIT` | 120 (one run each) | 0.01 s |
| `tessel node --memory 32MiB`, with `GOMEMLIMIT=8MiB` | **49** | 4.1 s |
| That, without the fix of B976 | 120 | 0.03 s |
| That, with the fix and no `GOMEMLIMIT` | 120 | 0.02 s |

The other callers saw their connections reset or closed, and read no error. Callers who must wait for memory should take turns (P84), and one who is over a limit should be told so (P59).
Queries of 72 KB at 20 a second were all answered, each 2 s late.

A node in the state of [B931](B931-headers-beside-a-crowd.md) should do the same with no such setting. That was not run.

## Cause

`awaitCollector` cannot tell garbage from live memory, or the node's from its embedder's. If no collection can help, each upload waits a full second at each of its growths.
It keeps the buffer that it has meanwhile, up to 512 KiB, and `readMessage` has already marked it as stalled. So uploads that would each be over in milliseconds pile up, fill the address's share, and close each other.
