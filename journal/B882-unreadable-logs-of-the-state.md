# B882. A fetched state whose logs alone could not be read for a while needs a peer to come back

**Open.**

## How it showed

Found by the test of [B880](B880-read-errors-that-pass.md), with injected errors.

Reads of `.tree` or `.undo` files fail for a while, and the checkpoint beside them can be read. A node that began from a `--checkpoint` then refuses queries until a peer supplies a part of the state, also after a restart.
No block is lost, and the old files are kept in `state/damaged/`. An archive comes back alone.

## Cause

That looks exactly like bad sectors, so the state is set aside and repaired. With a checkpoint, a repair always leaves a part to peers, and nothing asks whether the old files have become whole again.

## Fix

None yet. To take a whole file that fails for an outage would stop, until an operator came, every node with a file that is unreadable for good, so that was left out.
A start could instead scrub the old files, and move them back if they are sound. That has not been tried.

## Tests

`TestBugAFetchedStateWhoseLogsAloneCouldNotBeReadIsUsedAgainWithoutPeers` is expected to fail.

## Cost

None.
