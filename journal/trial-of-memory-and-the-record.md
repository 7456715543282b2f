# A trial of the default budget, and of the head record's two slots

The tester was a model that had written neither [the budget](default-memory.md) nor [the slots](head-record.md#fewer-waits). It found two bugs in the first, [B3640](bugs/B3640-memory-never-given-back.md) and [B3641](bugs/B3641-advice-under-gomemlimit.md), and none in the second.
It wrote both fixes, and nobody else has tested them.

## Memory

These are real nodes with default settings, in a real cgroup of version 1, on a busy machine, one run each. The state had 20 million keys and was built with `modelScale` 64, so its tree took 2 GB and wanted 10.
Blocks of 100 kB came five times a second. The neighbour was another program in the same cgroup, which grew to 2,500 MiB.

| Run | Limit, MiB | The neighbour takes, MiB/s | Resident, MiB | Killed |
|---|---|---|---|---|
| One node, before the fix | 4,500 | 50 | 3,130 to 3,170 throughout | **the node** |
| One node, after it | 4,500 | 50 | from 2,400 to 600 | none |
| The same on an idle chain | 4,500 | 110 | from 2,400 to 480 | none |
| Three nodes | 7,000 | 90 | from 2,360, 1,270 and 1,380 to 1,150, 590 and 590 | none |
| A newcomer that fetches the state | 3,000 | | 130 while it fetched, and then 1,390 | none |
| A start with too little | 1,600, 2,600 and 3,400 | | 630, 1,430 and 2,160 | none |

**Giving memory back costs lag.** While the neighbour grew, the largest node's head stood nearly still for 8 to 16 s at a time, and it was `syncing` for part of that. It then caught up.
One more run, on cores of its own, timed the rounds: 12 in 42 s, of 0.7 to 2.2 s each, mostly with the lock on changes. Up to 1.4 s of one went to storing pages, and about 0.8 to walking and copying the tree. Three freed nothing.
The longest stall had three rounds in a row. Working a shard at a time between blocks would shorten it, and was not built.

## The record

| Tried | Result |
|---|---|
| A power cut before each write of a clean stop, then at each fsync of the next start, then also the loss of a copy and of `blocks/` | The last head is always known, and a cut alone is never damage |
| Each sector of either slot flipped or zeroed; slots swapped, doubled or cut off; with `blocks/` lost | One harmed copy is reported, and the other counts. Two leave the head unknown, and never an older one |
| Back to `28fb20fa` after a clean stop, and forward again | No complaint |
| The same after a kill | Nothing is lost. The release calls both copies damaged, and either version then waits for a fresh block. [The manual](../docs/upgrading.md#going-back) now says so |
| All ten `storm-*` jobs, all of `e2e/releases`, and the marked tests of `stages` | They pass, but for the test of the open B931, which must fail. The storms and `stages` ran before the fixes above, and `storm-power-cuts` again after them, with another seed |

The first two are now in `slots_test.go`.

**Does the second format earn its place?** Narrowly. It saves one fsync of three, which a cold state at the peak hides, and it costs a rewrite at each stop and that false alarm.
It also gives up a little. A disk that garbles the sector it is writing when the power fails could spoil only one copy before, and can now spoil both. That costs a wait for a fresh block, and no wrong answer.
Two more files of the old format, written in turn with the first two, might have saved the same fsync with no new format. That was not built.

## The changed tests

None is weaker. `TestATornCopyIsNoDamageButAFlippedOrOlderOneIs` now covers both slots, and `TestTheLargestRecordFits` more fields. The changes in `node` are of types, and one more case.
The run with stand-ins in the budget's page was rightly labelled, but did not show that a real state gives memory back.

## Not tried

- A real `memory.high`, since this machine's memory controller is of version 1.
- A tree of more than 2 GB, true pages of up to 30 kB, or a neighbour that grows amid a replay.
- An embedded node, or a signer, with a large state.
- `bench/peak.sh build` from nothing.
