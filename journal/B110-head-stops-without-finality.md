# B110. In a very long stall of finality the head stops

**Open.** If no certificate comes for about twelve days at the default `--memory`, or three at 256 MiB, the head stops until one does. That breaks promise 5.
The node warns, and goes on answering from its old head, with `stale: true`. To avoid it, raise `--memory`: each 2 KiB allows one more block.
Do not lower it during such a stall: a start reads every saved header above finality, about 500 bytes each, and so can pass its budget.

## How it showed

It is the price of [B20](B20-headers-in-memory.md). Before that the head went on, and memory grew without bound.

## Cause

Every header from the finalized block to the head is in memory, for fork choice and because every such height can be queried.

## Fix

None has been tried. The head's chain would have to be read from disk below some depth, as final headers are, while a reorg may still fork there.

## Tests

`TestBugTheHeadStopsInALongStallOfFinality` and `TestBugAStartWithLessMemoryInAStallOfFinalityLoadsEveryHeaderAboveIt` show it, with lowered bounds.
`TestANodeSaysThatItsHeadWaitsForFinalityInEachStall` holds the warning.

## Cost

None.
