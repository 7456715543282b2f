# B5005. `overrule` gave up valid blocks on the word of one node, and was advised for the group's own block

**Fixed.** It gives up a block only if a majority of the members' nodes refuse it and none has taken it, and only a leader advises a command for a block that the journal lacks.

## How it showed

A model, as a tester, found by reading that `overrule` at a leader whose node has a wrong rule would give up a valid block and all after it. A test on a fake clock then showed it.
Another saw in four storms that a member which lagged, or had just lost the lead, advised `overrule` for a block of the group's.
A third followed that advice in the first seconds after a restore (`t-evm/06`), and lost ten confirmed blocks, in 3 runs of 3.

## Cause

The command asked only the leader's node. And a standby's node can have a block from a peer before the standby's journal has it.

## Fix

Each member tells the others which tip its node has taken, and now also which block it refuses. While one has taken the block, the status says to compare the nodes' rules.
The first fix only asked that no other member object. Members that had just restarted, and had yet to say anything, then let the command pass.
A member that does not lead says that the block may be the group's, and names no command. A leader names `adopt` first, and only once its node has heard its peers. A leader that is cut off still names one until it finds that it has lost the lead, and can commit none.

## Tests

`sequencer.TestNoBlockIsGivenUpOnTheWordOfOneMembersNode` and `TestAMemberThatIsBehindAdvisesNoCommandForTheGroupsBlock`.

## Cost

If the one node that takes the block is the wrong one, put it right or stop its member before the command. A majority of the members' nodes must run.
