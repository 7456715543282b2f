# A review of the testers' fixes

A model that wrote none of them read the Go changes for B3600 to B3604, B3620 to B3625, B3640, B3660 to B3662, B3680 to B3682, B3700 to B3704, B3720 to B3726, B3740 and B3741. It had half an hour, and ran no real node.
It found [B3770](bugs/B3770-whole-tree-saved-after-a-fall.md), which is fixed, and showed [B3771](bugs/B3771-download-dropped-for-a-late-block.md), which has since been fixed. It found no lost block and no wrong answer.

## Giving memory back

Readers, branches, speculation and power cuts stayed exact while the grant jittered, also under the race detector.
For one run of the state's unmarked tests, the whole tree was moved before two of every three changes. 87 passed. The other six check costs, or that a delta or an earlier version exists. Three of them led to B3770.

## The changed tests

| Test | Verdict |
|---|---|
| B2021's two | As strict as the promise: no skip by 29 s, and the new state by 34 s. The former limit of 25 s demanded a skip that is forbidden |
| `TestALargeStateIsSkippedAsSoonAsASmallOne…` | The case with claims went from 20 s to the other's 40 s, which follows from the same promise |
| `TestExtraBlocksGiveWay…` | Stricter. It still needs the blocks to go when that makes room, and now also to stay when it does not |
| `TestKeysChangeByTheRunbook…` | It still needs a verified proof. It waits only while the node lacks a header below its certificate |
| `group_judge.py` | It excuses only the blocks that a forced record voids, and forbids building on them after the commit |

No job in `jobs.txt` has the faults `reads` or `opens` of `shuffled.py`, so `preadv2` weakens none. By hand, those faults no longer reach a query that the page cache answers.

## Doubts that were not shown

- A node that has lost both copies of its rules record judges kept certificates by the finality key of its genesis file. Before B3660's fix it went by the key that it had saved. A later review showed that a retired key's certificate could halt it: [B3790](bugs/B3790-retired-certificate-halts-without-the-record.md).
- While a reader or a branch pins more than the fallen grant, the state drops its speculation and collects twice a second. The cost was not measured.
- Since B3725 a release raises the format without the missing members, even on a chain with no record. That is safe, as an old member is then refused, but it no longer waits until every member knows the format.

## The fix for B3771

Another model timed the wait for a pruned block on a fake clock, with a download of 300 GiB.

| Node | Skips after, before the fix | With it |
|---|---|---|
| New, with room for two states | 40 s | 40 s |
| New, without | 40 s | an hour |
| Back from an absence, with room, at its second skip | 40 s | an hour |
| New, without room, and with no peer for 20 s in every 50 minutes | 40 s | not in three hours |

An outage begins the wait again, as in `28fb20fa`. Adding up the time with peers would bound the last row, and has not been built.
The job `pruned-starts` passed on real processes with each of the seeds 1151 to 1154, beside a full CI.
