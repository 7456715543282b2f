# B113. The ports stayed closed while the disk stood still at a start

## How it showed

Found by the outside check.

The outside check's `slow-start` freezes the file system of `blocks/` as a node starts. A probe of `/livez` was refused until the disk moved.

## Cause

The review of [B30](B30-livez-at-the-start.md) put the ports after the lock, and taking the lock truncates a file. Before that, the directories above `blocks/` were synced.

## Fix

The ports are opened before the disk is touched. If one is in use, a node that gets the lock waits up to 2 s for it, so of two that start together one still runs.

## Tests

`TestANodeIsAliveBeforeItsFirstWriteOrSync` fails without the fix. `TestOfTwoNodesThatStartTogetherWithTheSameSettingsOneRuns` and the outside check's `slow-start` pass.

## Cost

A node whose directory is in use may open its ports for a moment before it exits. A port that is in use is reported 2 s later.

## Review

The first fix opened the ports once the directory itself was locked. They still waited for the disk if it had yet to be made or could not be locked, which
`TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead` forbids in its original form. Someone who did not write that fix replaced it with the one above, and kept its test.
