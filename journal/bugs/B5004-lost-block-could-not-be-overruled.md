# B5004. A block that the signers had carried on from, and every node had lost, could not be overruled

**Fixed.** The status names it, and `overrule` goes back to the last settled or final block. This is `again/06`.

## How it showed

A model, as a tester, restored a group from backups that finality had passed, and then put all nodes back to before the block from which it had carried on. The chain stood still, and the status named no command, in 3 runs of 3.

## Cause

Both the advice and the command needed the journal's tip from before the move. That was final, and so forgotten. A journal that begins with such a move never had one.

## Fix

Without that tip they go back to the settled or finalized block, and stop at any that the node has above it. The node's head would be one command less, but it may be a thief's.
A restored group [no longer carries on by itself](../signers-only-extend.md), so the case now takes an empty journal. An adopted block is settled, and no `overrule` passes it, so the status then says that the signers wait for a node that has it.

## Test

`sequencer.TestAGroupThatCarriedOnFromBlocksWhoseOnlyNodeIsLostCanGiveThemUp`.
