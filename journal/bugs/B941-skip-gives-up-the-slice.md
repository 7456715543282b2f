# B941. A pruned node that skips ahead gives up its slice of history

## How it showed

Found by a tester, on real processes, in 2 runs of 2 (the outside check's `slice-after-skip`). A node with `--history 10` had replayed from genesis, and served block 50 from its slice.
It came back with a `--checkpoint`, and skipped ahead beside a peer whose headers began there. `getBlock` and `getHeader` for block 50 then failed with -32004.
In random trials they still did after a peer with every block had come. Beside a peer that had the headers between, the node kept its slice.

A node that skips is to keep its saved blocks (P43), and every pruned node its slice (P17).

## Cause

Once `--history` no longer reached below the checkpoint, `History.Prune` raised the node's start above the earlier runs, since no skipped block would be kept. That overlooked the slice, and that every node keeps all headers from its start.
By reading, with the default history this took a day in which no peer supplied those headers.

## Fix

The special case is gone. **A pruning node treats a skip as an archive does:** it keeps its start, serves what it has, and lists the rest as a gap until a peer supplies it.
It then has the headers between, and any part of its slice that it had skipped.

To drop only the gap was considered. Heights of the slice would then be promised though the node never had them, and nothing would ever show that the older blocks are on its chain.

Those blocks may have been applied under a wrong checkpoint. An archive served even those, which is [B960](B960-wrong-chain-served-after-a-skip.md), and is fixed with this.

A directory whose start an older version has raised stays as it is.

## Tests

`TestASkipKeepsTheSliceOnceHistoryHasPassedTheCheckpoint` is the marked test, renamed and without its mark. `TestAPrunedNodeOffersItsSliceAfterASkipAndCompletesItWhenItCan` covers a power cut, what peers are offered, and the filling of the gap. Both fail without the fix.

`TestAPrunedNodeComparesCertificatesWithItsHeadersFromBeforeEverySkip`, of B870, required this bug: that the older headers be refused, and no gap be left. It now requires the right headers, that the pruned blocks be refused, and both gaps. What it asks about certificates is unchanged.

On real processes `slice-after-skip` passes. Another such node served its slice and listed it in its status to a peer, also after a restart. It passed `db check`, and exported blocks 1 to 30. Beside a peer with everything it then filled its slice within 12 s.
`skips` (16 skips, 30 kills) and `resume-skipped` pass too, as do 300 simulated random worlds.

## Cost

A pruning node that skips now fetches and keeps the skipped headers, 310 bytes each, and the skipped part of its slice. While no peer has them, its status lists the gap, and it goes on asking.
That gap takes turns of 30 s with any other, so the repair of an old block may wait, as on an archive.
If it had applied blocks under a wrong checkpoint, it halts once those headers show the contradiction, as an archive does.

## Review

A tester who did not write the fix tried it on real processes, and asked for every height.

- A node with `--history 10` served its slice after a skip. With a gap that its only peer could not fill, it followed 140 blocks within 0.2 s each. In those 80 s it logged three warnings that the download was stuck, and its status kept the `history-gap` warning. The version before did the same for its smaller gap.
- It passed `db check` and `--repair`, exported its old blocks, and started as a copy. An import of the whole chain filled its gap.
- A directory whose start the older version had raised skipped again, filled its gaps from that start, and passed `db check`.
- 51 random trials with pruning nodes, mostly beside a peer without the skipped headers, broke nothing. They had 600 starts, amid kills, tools and strangers.

**One bug now reaches further:** [B962](B962-unfinished-skip-without-a-state.md), a needless halt that archives had before, now halts a node with a short history too.

The renamed test has the same body. The test of B870 asks the same about certificates, but no longer asked anything of header 70, and now again requires that it be refused. Both fail without the fix, as does the new one.
A gap of over a few hundred blocks was not tried, nor was the repair of damage beside a gap.

Another tester read that addition about header 70, and ran the test. It removes no check, and requires that both the header and the block be refused as not retained.
