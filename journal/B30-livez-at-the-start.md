# B30. `/livez` hung for the whole replay at a start

## How it showed

A node that had lost its state replayed its blocks before it served anything. A supervisor that probed `/livez`, as the guide says to, restarted it for ever.

## Cause

The ports were served only after recovery, since until then the head may be lower than one that was reported before a crash. They were not even open while the disk was being opened.

## Fix

The ports are opened and served before the disk is touched. `/livez` and `/metrics` answer at once, and `/readyz` says 503 and why.
Calls and submissions wait up to 10 s for recovery to end, and then fail with `-32001`, so no head is reported early. The admin socket is still made only after recovery.

SIGTERM needed no change: `tessel node` does not wait for a start that is under way.

## Tests

`TestBugLivezDoesNotAnswerWhileANodeReplaysItsBlocks`, which is the first case, passes. `TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead` holds the node at its first file.
The outside check's `starts`, which sends SIGTERM at any instant of 1,881 starts, passes.

## Cost

`tessel_status` can now fail, with `-32001`. An open port no longer shows that the node has the lock on its directory.
