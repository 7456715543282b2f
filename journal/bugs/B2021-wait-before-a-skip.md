# B2021. A node whose next block every peer has pruned waits for 30 s or more before it fetches a state

**Open.** A node with a checkpoint, whose next block every peer has pruned, waits for 30 s before it fetches a state. Past its checkpoint, that can be up to 64 minutes.

Kind: behind. Promise: 5: P42.

It stays behind meanwhile. A checkpoint above its head keeps the wait to 30 s.

## How it showed

Report `t-last`, of [the last check](../last-check.md). Found by a tester (a model) that checked its record against every promise, on real processes. `96fdad9a` has it too.
Three nodes started hundreds of blocks behind pruned peers. Each waited for 30 or 31 s, and then fetched the state in 1 to 5 s.

P42 sets no time for reaching the tip. The checker allowed 25 s after a start or a fault, and then a lag of 5 s.

## Cause

The wait is [the documented one](../../docs/storage.md#skipping-ahead). Past its checkpoint a node waits for 10 minutes if it is within 64 blocks of finality, and for up to 64 minutes with a large state or after earlier skips ([B111](B111-needless-skips.md)).
Peers' claims to have pruned the block shorten the wait only for an unfinished snapshot ([B1380](B1380-snapshot-waits-for-a-pruned-block.md)), and never for a node that has a state.

## Fix

None was tried. A claim costs nothing, so to heed it here would let liars make a sound node fetch a whole state sooner, and leave a gap in an archive.
Below the checkpoint, P43 also names the 30 s, whatever peers claim.

## Tests

`TestBugANodeWithASmallStateIdlesThoughEveryPeerHasPrunedItsNextBlock` is expected to fail. It takes 30 s of simulated time, and allows 25.

## Cost

None.
