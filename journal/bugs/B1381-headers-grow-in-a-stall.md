# B1381. The headers in memory grew for as long as finality stalled

## How it showed

Known as `W6`, and once a part of [B931](B931-headers-beside-a-crowd.md). Found by a model in a review of changed tests: those of a long stall had stopped counting the last header of each page, and had up to 187 where 152 had been allowed.
P77 says that memory stays flat. It grew by about a byte a block, and passed the smallest node's share after 5 million.

## Cause

No link could skip a page's last height, since those hashes told which saved header belongs to which chain. Nor was a lone fragment at such a height ever dropped.

## Fix

Once the last headers would fill a third of the tree, folded pages are joined in twos, then in fours, and so on. Only the highest of them keeps its last header.
A lower page is reached by reading down from there, and the pages on the way are folded again at once. Both pages of a join are folded, so the stages see a page in memory just as before.

A lone fragment that could win now [takes turns](B1260-fold-drops-the-winner.md) at a last height too.

Doubling the size of the pages was not built. Memory would still grow, with the square root of the stall.

## Tests

The tests of a long stall count every header again, and allow 152, besides their limit of 100 on the others. `TestTheHeadersInMemoryDoNotGrowWithTheStall` was seen to fail without the fix.
`forkchoice.TestATreeWithJoinedPagesChoosesAsOneThatIsNotFolded` compares random trees.

The stories of deep reorgs and skips also passed once with every page joined that could be. Five tests of long rivals then held up to 128 headers where they allow 100, and failed in no other way.
No real process has been run with so long a stall.

## Cost

Beyond 1.7 million blocks without finality in the smallest node, a page can take several reads, and so can a peer's request for headers there. A lost header then also hides the joined pages below it, until it has been fetched again.
The tree still lists each folded page, at some tens of bytes for 512 blocks.
