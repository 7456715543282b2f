# B1980. A node without a checkpoint that loses its blocks and its state's history waits for finality, if a reorg has replaced its head

**Partly open.** It refuses queries meanwhile.

## How it showed

Report `t-fixs/01`. Found by a tester (a model) of the fixes to a state's repair.

## Cause

Since [B1851](B1851-state-emptied-for-missing-headers.md) it waits for its head's header, which no peer has. Its status named the height of an earlier wait.

## Fix

The status names the right height. No fix of the wait was tried.

## Tests

`TestAStateWhoseLostHeadWasReplacedNamesTheCertificateThatEndsItsWait` failed without the fix. `TestBugAStateWhoseLostHeadWasReplacedWaitsForFinalityBesideAnArchive` is expected to fail.

## Cost

None.
