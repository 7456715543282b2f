# B744. After a repair, an export or import deleted all that was left of a damaged state

## How it showed

Found by a tester of the operator's tools, on real processes, against P13, P19 and P75.

A pruned node lost one undo file. After `db check --repair`, a `db export` failed, and had silently deleted the other 43 MB of the state. With no archive in reach, the node never had a state again. Without the export it was live in 17 s.

## Cause

A tool runs the node's own stages, with no peers and a clock of its own. It ran out their wait for a certificate at once, and they gave up the remains, as a node would after waiting in vain.

## Fix

The stages of a tool get a state that they can add to, and cannot give up (`offline/sparing.go`). Since [B852](B852-second-import-deletes-the-remains.md) it never drops remains. A state that holds anything is never emptied: the tool stops, and says to start the node.

## Tests

`offline.TestAToolKeepsTheRemainsThatANodeCouldCopy`. The tester's cases pass on real processes, the export and the import once each.
The import also ran once straight after the export's case, on the same chain. The node then had its state, but failed the script, as no peer supplied block 361. The only peer prunes, and the chain had moved on, but that was not traced.

## Cost

A tool that replays beside remains needs room for both.

## Review

A tester who did not write the fix ran three exports, three imports and an unwind after a repair, on real processes, and the remains stayed. In 111 random lives with tools, kills and damage no node was left stuck.
But how far the state had come is taken from `blocks/`. With that lost or older as well, a second import or export silently deleted 43 MB of remains, in 2 runs of 2 each. Without the imports a node with a checkpoint copied 99.998% of its state from them. The remains' own height should count.

See [B852](B852-second-import-deletes-the-remains.md) for the fix. The tester ran the cases again with it, and they passed.
