# B1601. The HAProxy file passed no call on once the chain had been quiet

## How it showed

A tester (a model) paused a chain for longer than `--max-head-age`. HAProxy answered every call with its own 503, though each node forwarded transactions when asked directly, and the manual says that a node need not be live for that. A chain that seals only when it has a transaction would never have woken.

## Cause

Both backends went only by `/readyz`, which every node fails when it is stale.

## Fix

Each backend lists the nodes again as backups, which are used only while none is ready. A backup counts as up while it answers `/livez`. A TCP check would also pass a process that hangs. The rules for repeating a call are unchanged.

## Tests

`e2e.TestHAProxyPassesCallsOnWhileEveryNodeIsStale`, which was seen to fail without the fix.

## Cost

Each node gets one more check a second, and the file names each address five times in place of two.
