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

Two tests were changed, and nobody else has yet checked that. `TestACopyInWhichNothingIsLost…` and the original directories in `TestEveryKindOfLoss…` wanted a damaged node live at once. They now let the hearing pass first, and the second wants a refusal until then.

## Cost

After any loss a node refuses for 4 to 16 s more. One that knows of peers, and on a stopped chain reaches none, needs `tessel db unwind`.
