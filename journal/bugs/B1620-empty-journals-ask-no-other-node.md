# B1620. A group on empty disks signed rivals of confirmed blocks that a standby's node had

## How it showed

A tester (a model) of the runbooks suspected it from the code, and a developer (a model) showed it on real processes. All three group directories were emptied while only one member's node had the last blocks.
The group was released without the runbook's wait for the other nodes, and 11 heights were confirmed twice (P90, N71). With the fix that run had none.

## Cause

A leader with an empty journal skipped [the checks of its witnesses](B1044-old-disks-sign-rivals.md), and went by its own node alone.

## Fix

It now signs nothing while another member's node knows of a better block. If its own node has peers, it gives the others' 15 s from its start to hear theirs. That holds after `init` too.
The waits for a peer outside the group still need a journal with a block, since they would hold up every new group.

## Tests

`TestAGroupWithEmptyJournalsSignsNoRivalOfABlockThatOnlyAStandbysNodeHas` was seen to fail without the fix.

## Cost

If a member's node is down, a new group's first block comes up to 15 s after the leader's start, in place of 5 s.
