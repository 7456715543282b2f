# B5861. A member whose source was stuck on an old, longer branch unwound the group's blocks

**Fixed.** With `--from`, a member follows a longer branch only if its source has moved since the group last signed.

## How it showed

It was a lead of a model, as a tester, and a model, as a developer, showed it on real processes. The standbys' clients stopped 20 blocks up a branch that the sequencer then left. The group followed the reorg, and its leader was restarted.
The next leader unwound six confirmed blocks and signed the dead branch, and wallets were still on that 45 s later.

## Cause

A longer branch was taken for a later one. That holds for one source, but not between two.

## Fix

Each member notes whether its source's head has moved since the group's tip did. If not, it treats a rival branch as no new block, and passes the lead on after 15 s. A source's `finalized` block counts as before, and a lone signer is unchanged.

## Tests

`TestOnlyASourceThatHasMovedSinceTheLastBlockWasSignedMayReplaceAny` has the rule, but not its use: only the case above showed that, and it now passes.

## Cost

If a reorg happens while every member is down, the group follows it at the source's next block. A source that still crawls up a dead branch is not told from a sound one.
