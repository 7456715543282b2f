# B2100. A certificate for a lighter branch stopped a group whose engines had followed the heavier

**Partly open.** If a forced certificate rules out the branch that a group's engines have followed, and they have no `BlockAt`, the group waits if they cannot `Restore` or its nodes have forgotten that branch. Give the engines `BlockAt`, or empty them.

Kind: stop. Promise: P91.

An engine with `BlockAt` (`sequencer.TracedEngine`) is rewound, whatever the nodes remember.

## How it showed

Report `u-fixes/01`. Found by a tester (a model) of the last fixes, on real processes. A group was restored from backups that finality had passed, and the operator chose a branch as [B1621](B1621-restore-loses-a-lighter-branch.md) asks.
Every member then said for ever that its node had not caught up, since the engine was at block 92 and the tip at 39 (P91). No block was lost. Two nested `Unwind`s with two certificates did the same, and so did a certificate just before a release.

While they waited, standbys gave a lone signer's advice to open the sequencer again, which does nothing in a group.

## Cause

A standby whose journal is obsolete brings its engine to its node's head, which the journal lacks. The certificate then lowers that head. An engine was never rewound from a higher block that the journal lacks, since that may be final and the node behind. So it waited for the chain to pass it, which only these signers could extend.

## Fix

Such an engine is taken back if both of these hold, in a group or alone:

- The node's headers lead from the engine's head down to another block than the finalized one, at the same height.
- The finalized block is of the chain to which the engine is to go.

Each block that it then gives up conflicts with a final one. A missing header proves nothing, since a node that is behind lacks it too. The first condition is [B1827](B1827-final-branch-below-the-journal.md)'s, and has its limit: a node serves removed headers only until it restarts.
It serves none at or below finality either. So unless the journal has those, the fork cannot be found, and the engine gets `Restore` in place of `Rewind`.

A member whose tip is ruled out now says that the leader will carry on from its node's head. One whose engine is ahead says when to empty that.

Nodes are the wrong ones to ask, since the engine holds that chain. So one with `BlockAt` is asked for its block at the final height. If that differs, it is rewound to the last block that it shares with the signer's chain.
The method is optional, so that programs of `28fb20fa` still build.

A member once kept its engine for 30 s on a ruled-out branch of 5,000 blocks. One guess was that a node keeps only 4,096 removed headers in memory. It was wrong as far as it was tried:
a running node gave every header above the forced block, of branches of 4,000 and of 5,000, three times in the 4 s after the certificate (one run each). That member's node had been down, and one that restarts gives none, which is the case above.

## Tests

`TestAGroupGoesOnOnceFinalityRulesOutTheBranchThatItsEnginesFollowed` has the three ways and the advice, and each was seen to fail without the fix. The tester's three cases pass on real processes, in one run each.
`TestAnEngineIsRewoundFromAnUnknownHigherBlockOnlyIfFinalityHasChosenTheSignersChain` holds the other side, and was seen to fail with either condition taken out.
`TestAGroupGoesOnThoughItsNodesHaveForgottenTheBranchThatItsEnginesFollowed` was seen to fail without `BlockAt`. `TestAGroupWhoseEnginesCannotNameTheirBlocksGoesOnThoughItsNodesHaveForgottenThose` is expected to fail, and `TestAGroupWhoseEnginesAreOnAForgottenBranchSaysToEmptyThemAndThenGoesOn` holds the way out.

## Cost

While an engine is above the tip on an unknown block, each try takes up to three more calls to the node. If the node has left that block, it takes one more for each of that branch's blocks above finality.
