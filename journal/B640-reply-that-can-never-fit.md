# B640. With little memory a block of many small writes is never served, and asking for it closes slow subscribers

**Open.** With `--memory 256MiB`, `tessel_getBlock` of a full block of very small writes gets `-32005` even from an idle node, and each try closes slow subscribers. The default `--memory` avoids it.

## How it showed

Found by a tester of the fix of B630, on real processes, against P63. It is older than that fix and that of B562.

The block had 104,854 writes. While another address asked for it every 2 s, a Follower on 1 Mbit/s did not pass it in runs of 30 and 60 s, and was closed 15 times in the longer. Without that caller, or with the default memory, it passed in 29 s.

## Cause

By reading. The call needs about 14 MiB, and one address may have 12. `makeRoom` closes slow readers before it finds that the call can never fit.

## Fix

None has been tried. A need that can never fit should be refused at once, closing nobody. To serve the block, the reply must be made in pieces, or the least budget raised.

## Tests

`rpc.TestBugAnIdleNodeWithLittleMemoryServesABlockOfManySmallWrites` is expected to fail. The closing of subscribers has no test.
