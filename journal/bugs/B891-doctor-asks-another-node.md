# B891. `tessel doctor` called a dead node healthy if another had its RPC port

## How it showed

Found by a tester of the operator's tools, on real processes. A node exited because its RPC port was taken. `doctor`, given the same settings file, reported on the other node, and exited with 0.

## Cause

The tools fell back to the RPC port of the settings whenever the admin socket could not be dialled.

## Fix

They fall back only if the socket's directory is not on this machine, or they lack permission. Otherwise the node is down. `--rpc` on the command line still asks whoever has that port.

## Tests

`TestTheToolsDoNotTakeWhateverHasANodesPortForThatNode` fails without the fix. In the tester's case `doctor` now finds `down` and `port-in-use`.

## Cost

None.

## Review

A tester who did not write the fix read it, and ran the case once on real processes: `doctor` exits with 1, says that the node is down, and names the port. The test fails with the change taken out.
