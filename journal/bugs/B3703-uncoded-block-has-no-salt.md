# B3703. A child's segments could confirm a guess at an uncoded block that never commits

**Fixed.** A batch with an uncoded draft sends nothing ahead.

Kind: lesser. Promise: none.

## How it showed

A tester (a model) found it by reading. It takes one `Extend` in a group, with an `Uncoded` draft and then an ordinary one.

## Cause

A header without segments has an attempt of 0, so no salt. Its hash was in the manifests of its child, which left before the commit.

## Fix

The segments of such a batch wait for the commit.

## Tests

`sequencer.TestNoSegmentNamesAnUncodedBlockThatNeverCommits` failed before.

## Cost

Such a batch spreads one commit later.
