# B3284. After unwinds that were refused, a later reorg dropped removed transactions

**Fixed.** A saved block is never offered before a saved ancestor.

## How it showed

A tester (a model) read it, and showed it with a real engine, before any release. A deep unwind was refused, and then shallower ones. Finality then removed all those blocks, and only the first of a sender's three payments came back.

## Cause

An unwind saves its blocks before it can be refused, and the latest branch goes first. `Save` found nothing new. So the top block came before its parents, and its transactions were dropped for their nonces.

## Fix

Branches that share a block are of one chain, so the lower blocks of the earlier ones go first. Taking a refused branch back would not do, since after an error an unwind may still commit.

## Tests

`TestUnwindsThatWereRefusedPutNoBlockBeforeItsParent` failed without the fix.

## Cost

One pass over the saved blocks for each branch, when the backlog is made.
