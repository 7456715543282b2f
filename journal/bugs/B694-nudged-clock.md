# B694. Small forward steps of the clock made a new block seem to be from before the start

## How it showed

Found by the author of the fix of B722, when `node.Example` failed once.

The machine's clock was being stepped forward by half a millisecond, about nine times a second. There 25 of 240 runs of that example failed: the second node had the block, and was still "waiting for a block signed since this node started".
On a running chain the next block ends that. No answer was wrong.

## Cause

Since [B53](B53-wrong-clocks.md) a node dates its start by the clock as it is now set. Each step moved the start later, past a block that had been signed a millisecond after it.

## Fix

Steps forward of up to a second in all leave the start where it was. Larger ones, and all steps back, move it as before.

## Tests

`liveness.TestOnlyANudgeOfTheClockForwardLeavesTheStartWhereItWas`. The example is unchanged, and passed 1,200 of 1,200 runs on that machine.

## Cost

A node whose clock was up to a second behind at its start can take a block from that second for new, as it could if the clock had not yet been corrected.

## Review

A tester who did not write the fix ran real processes that were built with a wall clock that gains 10%, once for each case. A block signed 0.15 s after the start and sent 3 s later made the node live, and did not without the fix. One signed before the start did not. The test fails without the fix.
Sent 12 s later, when the clock had gained over a second, the block counted as old. So the whole of the steps counts once they pass a second, which on the machine above takes under four minutes. That matters only if the chain has stopped.
