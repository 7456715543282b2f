# B4220. A signer's state had 192 MiB of memory on any machine

**Fixed.** It takes what it needs, as far as the machine and `GOMEMLIMIT` allow, and warns if that is too little.

## How it showed

The lead developer (a model) found it by reading. A state needs 2.3% of its size, so from about 9 GB on its pages went to disk. A node with such a share had missed the peak, and a signer does the same work for each block.
On 14 GB a signer wrote nearly three times as much as it does now, and took a quarter longer to sign.

## Cause

When the node's budget [began to follow the state](../default-memory.md), the signer went on opening its own with no budget at all. Nor did it say how much the page cache can hold, so a state of any size was read through that.

## Fix

See [a signer's state](../default-memory.md#a-signers-state), which has the figures.

## Tests

`TestASignerOpensItsStateWithABudgetThatGoesByThisProcess` and `TestASignersStateGetsWhatItWantsAsFarAsTheProcessAndItsGarbageFit`.
