# B1382. A repair amid a deep reorg saved a losing block's header as final, and the node halted

## How it showed

Found by a model, in a story of `TestManyStoriesOfADeepReorg` that [B1381](B1381-headers-grow-in-a-stall.md) had drawn anew. A certificate rules out the head's folded chain, and one header of the final chain is damaged.
The node halted, and called a block of the losing chain final and invalid, against P12. It has not been seen on real processes.

## Cause

The damaged height became a gap, which the repairer inspected on the head's chain. Finality had deleted that chain's header there, so it was asked for.
It came after the head had moved, and was marked as final because its height was. The true header was still lost, so that mark was believed.

## Fix

What an inspection has found above finality holds only while the head is alive, and on that chain. The repairer then stops wanting those headers, and looks again.

## Tests

That story, in `TestStoriesOfADeepReorgThatOnceWentWrong`, was seen to fail without the fix.

## Cost

None.
