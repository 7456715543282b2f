# B5008. A signer with `NoJournal` settled whatever blocks its node had at its start

**Fixed.** It settles none of those, nor a descendant, until `Adopt`. This is the part of K3 that is about `NoJournal`.

## How it showed

A model, as a reviewer, found it in [adopting-blocks.md](../adopting-blocks.md), which admitted it. On a fake clock, a restarted signer settled a thief's child of its last block.

## Cause

The check reads the journal's gaps. Such a signer's journal is in memory and forgets blocks before they are final, so it was excused.

## Fix

It remembers the height at which it began, and refuses to settle while that is neither settled nor final. The devnet adopts the blocks of its own earlier runs.

## Test

`sequencer.TestASignerWithNoJournalSettlesNoBlockThatItHasFoundUntilThatIsAdopted`.

## Cost

After each restart with unfinal blocks, such a program must call `Adopt`, or finality waits.
