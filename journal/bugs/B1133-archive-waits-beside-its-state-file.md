# B1133. A moved chain's only archive waited for peers beside the file that could repair it

## How it showed

Report `record/27`, known as `K20`. Found by a tester (a model), on real processes. Its state was damaged while it ran (P13, P79).

## Cause

The file was opened only at a start.

## Fix

The node opens it whenever a lost or damaged state has got no part from peers for 5 s, and less often each time that this does not help. Peers come first, since the file's parts must be rolled forward with every block since. A pipe is not opened again.

## Tests

`TestARunningNodeWithNoPeerRepairsItsStateFromItsFile`. It was seen to fail without the fix.

## Cost

Over a very slow link, a node may roll old parts forward where a peer would have been quicker.
