# B5412. A node gives memory back late when its default budget falls

**Partly open.** A node with a state of over 10 GB gives no memory back amid a reorg or a window of replay, so a program that grows quickly beside it can have it killed. Setting `--memory` avoids that.

Kind: lesser. Promise: P48.

## How it showed

A model, as a tester, saw the first part in [a trial](../trial-of-memory-and-the-record.md), and the rest is from reading (K16). While a neighbour grew, the largest node's head stood nearly still for 8 to 16 s at a time.

## Cause

One pass stored all the pages that no longer fitted, under the lock that a block needs. And the old tree stays in memory for as long as a branch or a window holds it.

## Fix

At the tip a pass now stores at most 8 MiB beyond its own growth, and blocks have their turns between the steps. A backlog still fits the budget at once, since no head waits for it.

These are three falls each, of a tree of about 120 MB to half of that. The state had small buckets, on a real disk and three shared cores.

| | The longest that a block took | Until the heap fitted |
|---|---|---|
| Before | 165, 131 and 142 ms | 0.9, 0.4 and 0.3 s |
| After | 36, 61 and 62 ms | 0.6, 1.1 and 0.4 s |

It was not measured on a real node, whose budget grows only with a larger state than the machine had disk for. The last step, which moves nodes out of the heap's last slabs, still holds the lock throughout.

The rest was not built. A branch shares the old tree, so both would have to be stored and moved together, and a window would have to be cut short and done again.

## Tests

`statedb.TestABlockStoresOnlyAStepOfWhatAFallenGrantTakesAway` failed without the steps. `TestMemoryIsGivenBackWhileABranchIsOpen` is expected to fail: the heap keeps 12 MB of a grant of 2.3.

## Cost

Memory may come back a little later, as blocks run in between.
