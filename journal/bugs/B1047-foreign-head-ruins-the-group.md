# B1047. One member with another chain's node ruined every member's journal

## How it showed

Report `signers/11`. Found by a tester (a model) on real processes. A standby was given the address of another chain's node, and came to lead. The group committed a move to that chain's head (P6, P91).

## Cause

A member believed its node's status and headers unchecked.

## Fix

A member believes a status only from a node of its chain, and verifies each header that it adopts. A journal with such a move opens, and the group moves back to the block before it by itself.
A first version recorded that block too late, and went back to the node's head, below a confirmed block. The second test below caught that.

## Tests

`TestAMemberWithAnotherChainsNodeCommitsNothingAndKeepsItsState`, `TestAGroupThatHasMovedToAnotherChainComesBackByItself` were seen to fail without the fix.

## Cost

One more call to the node when finality moves while the node's head is not in the journal.
