# B367. A state on a longer branch that had lost made a damaged node wait for a new block

## How it showed

Found by a developer who ran `audit --bad-signer --damage --nodes 3`, which failed on its default seed, both before and after the fix of [B483](B483-directory-renamed-back.md).
A node went from block 18 to a heavier, shorter branch, was killed, and lost the log with the older headers. It regained the tip, and refused on the stopped chain. No answer was wrong.

## Cause

The state on disk still named block 18. After a loss, any state above the tip whose header is gone was taken to show that the tip was from an older copy.

## Fix

A proven record also says how high any tip has been. A state that is no higher is put down to the branch that has lost, as it already was on a sound disk ([B402](B402-kills-after-a-reorg.md)). A node without the proof waits as before.

## Tests

`TestAStateOnALongerBranchThatHasLostDoesNotLoseAProvenTip` fails without the fix. With it the audit passed on that seed, and on 24504 and 36502.

## Cost

One witness less for an older directory that is renamed back beside a newer state, if that state is no higher than a tip which the older one had left. Its node still hears its peers out.
