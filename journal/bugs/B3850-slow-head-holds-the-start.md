# B3850. A `--snapshot` server that dripped the file's first bytes held up the start without end

**Fixed.** After 15 s the node starts without the file, and asks its peers.

## How it showed

[B3625](B3625-slow-index-holds-the-start.md) had left it, and a developer (a model) confirmed it by reading. One byte in 29 s would have held the node for hours.

## Cause

The start read the file's head and tail with no limit but that on silence, so that a wrong file is refused before anything is written.

## Fix

Opening has a deadline. A node that goes on without the file turns to it again, in the background, if peers supply nothing. An archive still waits, since it needs the blocks from the file's on.

## Test

The case "from its first byte" of `node.TestASlowSnapshotServerDoesNotHoldANodeBesideAQuickPeer`.
