# B1822. `Unwind` went below a block that the signer's node had finalized

## How it showed

Report `t4-group/03`. Found by a tester (a model) of the group's runbooks, on real processes. Just after block 26 was final at its node, a leader unwound to block 23, and engines were rewound. A lone signer did so at any time, and then sealed nothing until it was opened again.

## Cause

`Unwind` went by the height that was called final. A leader [renews that once a second](B1611-idle-leader-unwinds-below-finality.md), and a lone signer never.

## Fix

`Unwind` asks the node, and refuses to leave a block that is final there. If the node does not answer, it goes by what that has said before.

## Tests

`TestNoUnwindGoesBelowABlockThatTheNodeHasJustFinalized` was seen to fail without the fix. The tester's case passes, alone and in a group.
`TestASignerCanBeOpenedAfterUnwindingBelowWhatItsNodeHadFinalized` relied on such an `Unwind`. Its node is now down from the moment of finality, which is the only way left to get there.

## Cost

One call to the node for each `Unwind`, which takes 3 s if the node hangs.
