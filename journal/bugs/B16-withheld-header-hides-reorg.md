# B16. One withheld header let a node answer through a deep reorg

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

After a heavier header whose block never came, a node stayed `live` while it fetched a reorg of 20 blocks.

## Cause

Block data renewed a refusal only if it was on the best chain, which was the withheld one. And only the heaviest tips were tested for being distant, so a single heavy header just above the head hid all lighter chains.

## Fix

Every tip that beats the head counts as a cause, and data on the chain of any distant tip renews the refusal (`Monitor.awaited`). It was designed with [B62](B62-refusal-on-headers-alone.md).

## Tests

`TestAWithheldHeaderDoesNotLetANodeAnswerThroughADeepReorg`, which showed it, and `TestAWithheldChainDoesNotHideADistantOneThatIsBeingFetched`.

## Cost

A node now refuses in those reorgs, as promise 3 asks. Each event looks at all tips; not measured.

## Review

Someone who did not write the fix read it against unattached tips, a lighter distant chain and an empty budget, and found nothing.
