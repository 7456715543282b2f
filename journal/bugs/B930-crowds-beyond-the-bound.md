# B930. Peers and callers together took a node over its bound on memory

## How it showed

Found by a tester of the threat model, with real processes (`crowds` in the outside check). 100 peers and 3,000 subscribers each left a message unfinished.
A node with `--memory 32MiB` took 295 to 300 MiB, where P50 allows 288. At the default, 12,000 subscribers that read nothing and 250 peers took one to 1,316 of 1,280, once.

## Cause

Callers' connections were in no budget. Each holds buffers, two or more stacks and up to 16 KiB of calls, which came to about 50 KiB in use with one subscription and an unfinished call.
A node kept 3,072 of them however small it was, and 12,288 at the default. The limit on Go's heap is soft, so it holds only while all that is in use fits under it.

## Fix

A connection counts as 64 KiB. Those of `--rpc` may take 16 MiB and an eighth of `--memory`, which is the eighth that the state, blocks and peers leave (`jsonrpc.Allowance`). `--metrics` keeps at most 256; it was 64 until the review.
[The threat model](../attack-catalogue.md#the-whole-process) has the sum, and the peaks before and after. A tree that is full of headers is not in that sum: see [B931](B931-headers-beside-a-crowd.md).

## Tests

`rpc.TestACrowdOfSubscribersFitsInASmallNode` measures heap and stacks: 16 MiB with the fix, and 66 without, which fails. `node.TestTheBudgetsTogetherFitUnderTheLimitOnTheHeap` holds the sum for every budget up to 64 GiB.
`crowds` passed in four runs of four, and `hostile-callers` and `crowded` in one each.

## Cost

A node keeps far fewer connections: 320 at 32 MiB, 768 at 256 MiB and 2,304 at the default. 10,000 subscribers need `--memory 5GiB`.
A crowd needs as many fewer addresses to displace an honest caller's idle connection.

## Review

A tester ran real processes with and without the fix. The test of `rpc` fails without it, and no existing test was changed.

- At `--memory 32MiB`, with 100 peers' unfinished messages, full blocks, and crowds that came and went on `--rpc` and `--metrics`, the peak was 277 MiB of 288 (one run). Larger budgets and cgroups were not run at their bounds.
- **The cap of 64 on `--metrics` cut requests that were under way.** With 100 addresses that scraped on 1,000 new connections a second, 118 of 157 honest scrapes and 11 of 314 probes failed, in three runs. Without the fix none did, though 1,000 addresses had the same effect. With 30 addresses none failed.
- On `--rpc` at the default, 200 addresses cut nobody off. 3,000 addresses, with 500 new connections a second, closed the subscribers of one address, which had several, again and again (one run). The same crowd did not fill the table before.
- `--submit` has a table of its own, whose size did not change (read). The signer's node was not attacked.

**Since that review** the cap is 256. In the tester's case none of 205 scrapes and 410 probes then failed. The peaks of memory above were measured with the cap of 64.

A second reader, who did not write it, found no fault in that cap. The sums in the threat model are right, and leave 4 MiB at `--memory 32MiB`. It is reached only if the limit on open files is 12,288 or more; under 6,144 the port keeps 64 or fewer, as it did before this fix.
No test held the cap, and `rpc.TestTheMetricsPortKeepsNoMoreConnectionsThanItsBudget` now does. The scrapes were not repeated.
With both ports full, uploads took a node past its bound for another reason ([B966](B966-evicted-uploads.md)). Since that was fixed, the peak there was 264 to 273 MiB of 288.
