# B367. A state on a longer branch that had lost made a damaged node wait for a new block

## How it showed

Found by a developer who ran `audit --bad-signer --damage --nodes 3`, which failed on its default seed, both before and after the fix of [B483](B483-directory-renamed-back.md).
A node went from block 18 to a heavier, shorter branch, was killed, and lost the log with the older headers. It regained the tip, and refused on the stopped chain. No answer was wrong.

## Cause

The state on disk still named block 18. After a loss, any state above the tip whose header is gone was taken to show that the tip was from an older copy.

## Fix

A proven record also says how high any tip has been. A state that is no higher is put down to the branch that has lost, as it already was on a sound disk ([B402](B402-kills-after-a-reorg.md)). A node without the proof waits as before.
Since [B575](B575-state-below-a-tip-that-was-left.md) the record names those blocks, and the height no longer counts after a loss.

## Tests

`TestAStateOnALongerBranchThatHasLostDoesNotLoseAProvenTip` fails without the fix. With it the audit passed on that seed, and on 24504 and 36502.

## Cost

One witness less for an older directory that is renamed back beside a newer state, if that state is no higher than a tip which the older one had left. Its node still hears its peers out.

## Review

A tester who did not write the fix showed its cost on real processes, at `7948b889` and `487927f3`. A node went from block 60 to block 30 of a heavier branch, and on a copy to 50. The older directory was renamed back, with the newer state and no manifest.
With an honest peer that had block 50, the first answer was there. With only a peer that was behind, the node answered at 30, in 5 runs of 5, where the commit before refused. That is within [what is left of B08](B08-answers-from-the-past.md#what-is-left).
If no file is lost there is no hearing, and it answers at 30 at once, with this fix or without. By reading, the witness is needed only where the proof is false.
