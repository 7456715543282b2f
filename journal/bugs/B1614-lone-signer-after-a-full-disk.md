# B1614. After its disk was full for a moment, a lone signer signed nothing, and was not told to open again

## How it showed

Report `t-ops/07`. Found by a tester (a model) of the runbooks, on real processes. After one failed save of the state, `Lead` succeeded and every `Seal` repeated the old error, so the documented loop never ended.

## Cause

A state that has failed a write takes no more blocks. Only `Finalize` noticed that, or a member that went on to follow another's block.

## Fix

After an error of the system amid a block, a signer checks its state. If that has failed, `Lead` says that the sequencer must be opened again.

## Tests

`TestASignerWhoseStateCouldNotBeSavedSaysThatItMustBeOpenedAgain` was seen to fail without the fix, alone and in a group.

## Cost

One save of the state after such an error of the key, or of a leader's node.
