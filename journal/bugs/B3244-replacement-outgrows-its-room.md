# B3244. A node stops, where it should wait, if a new state outgrows the room that it has found

**Open.** If a replacement needs more disk than the old state's files take, a node on a nearly full disk stops with 73 instead of waiting. Nothing is lost. Free some disk, or run `tessel db reset`, as its message says.

Kind: stop. Promise: 2: P13.

## How it showed

A tester (a model) cut a real node's state to 3.8 MB, of about 25, and left 6 MB free. The node began a replay, warned that the disk would fill, and stopped within two seconds. After `tessel db reset`, and with more room, it reached the tip.

## Cause

The size of [a replacement](../replacing-a-state.md#room) is taken from the old files, and is checked only by a search. Those files may be lost, the state may have grown, and a replay needs more room than the state that it leaves.

## What a fix needs

The replay and the download must pause while the disk still has room for blocks. Their own warning comes in time for that, but it is also given where there is enough.

## Tests

`stages.TestBugANodeStopsIfAReplacementOutgrowsTheRoomThatItHasFound`.
