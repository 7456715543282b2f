# B4400. A thief brought back blocks that an Unwind had left, and restarted signers settled them

**Fixed.** While the chain waits for an adoption, a block below the foreign ones is settled only if it was on the journal's chain until its last move.

## How it showed

A tester (a model) suspected it by reading [B4200](B4200-restart-beside-a-thief.md)'s fix, and showed it on real processes. Three signers unwound 20 blocks and confirmed others.
A thief signed a heavy child of the old tip, and the signers restarted. With nobody's word the watcher certified the 20 unwound blocks, so the confirmed ones were lost beyond any record.

## Cause

`Settle` asked only whether the journal held the block and its ancestors. It holds the branches that it has left too, and a thief's block above them decides which one the signers carry on from.

## Fix

Only a move leaves a block. So if two moves follow a block's entry, and the chain has a block that the journal lacks, `Settle` asks for the adoption.
That may also hold back a block that both branches have, which costs nothing more, since finality waits for the same command just above it.

## Test

`TestRestartedSignersSettleNoUnwoundBlockThatAThiefHasBroughtBack`, for a group and a lone signer.
