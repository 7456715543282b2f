# B892. The loss of a state that had its own volume was not reported

## How it showed

Found by a tester of the operator's tools, on real processes. With only `lost+found` in `state/`, `db check --repair` said that nothing was damaged, and the node built its state again without a word.

## Cause

The state counted as absent only if its directory was empty.

## Fix

`lost+found` does not count. Also, `deploy/tessel.service` no longer restarts a node that has exited with 74, for which [the guide](../../docs/operating.md) says to call a person. That was found by reading, and has not been run under systemd.

## Tests

A case of `TestCheckFindsALostStateDirectoryAndADamagedTail` fails without the fix. The tester's case passes.

## Cost

None.

## Review

A tester who did not write the fix read it, and ran the case once on real processes: the check, the repair, the start and `doctor` all report the loss. The test fails with the change taken out. The service file was only read.
