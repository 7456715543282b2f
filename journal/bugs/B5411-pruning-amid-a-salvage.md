# B5411. Pruning amid a salvage deleted blocks that a restart needs

**Fixed.** Nothing is pruned while the node has no state.

## How it showed

A model, as a tester, suspected it from the code (a lead of `store`). It repeated at once on the real stores in a test: with `--history 4` and the state's last checkpoint at block 40, block 41 was deleted while a salvage at a later block waited for a peer.

## Cause

During a snapshot or a salvage, pruning went up to that one's block. But a salvage gives up nothing until a peer has supplied a part, so a restart takes up the damaged state at its last checkpoint, and replays from there.

## Fix

The special case is deleted. The retention does not move while there is no state, so it had little to free.

## Test

`stages.TestNoBlockThatARestartNeedsIsPrunedAmidASalvage` failed without it.

## Cost

Logs that were due when the state was lost stay until there is one again.
