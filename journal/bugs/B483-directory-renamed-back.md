# B483. A damaged directory that was renamed back answered without hearing its peers

## How it showed

Found by a tester of the fix of [B08](B08-answers-from-the-past.md#the-stamps), on real processes. A directory was put aside at block 30, and the node ran on a copy up to 60. The older one was renamed back, and lacked its manifest. The node answered at 30, though an honest peer had 60.

## Cause

A rename moves no change time inside a directory, so the older record had its proof, and a node with a proof no longer listened.

## Fix

After every loss a node hears its peers out again, as it did before the stamps. With a proof it is held only by what they supply, and not by a header, so [B246](B246-header-that-nobody-supplies.md) does not come back for it.
If no honest peer supplies the later blocks in that time, it still answers too low. That is part of [what is left of B08](B08-answers-from-the-past.md#what-is-left).

## Tests

`TestADamagedDirectoryThatIsRenamedBackHearsItsPeers` fails without the fix, and so did the real case, which now passes.

Two tests were changed, and the review below has checked that. `TestACopyInWhichNothingIsLost…` and the original directories in `TestEveryKindOfLoss…` wanted a damaged node live at once. They now let the hearing pass first, and the second wants a refusal until then.

## Cost

After any loss a node refuses for 4 to 16 s more. One that knows of peers, and on a stopped chain reaches none, needs `tessel db unwind`.

## Review

A tester who did not write the fix ran the case twice on real processes, at `7948b889`, and the first answer was at 60. A `db unwind --to 60` before the start undoes the fix: see [B491](B491-unwind-left-no-floor.md#review).

**The changed tests** were read. The old ones wanted an answer at once from a disk that cannot be told from one that was renamed back, and so were wrong. The new ones forbid every answer that the old ones did, and still want the node live with no new block.
