# B981. An unlinked header and a small skew keep a restarted node syncing

**Fixed.** Neither dates nor saved headers decide whether a block is new. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

It takes a sequencer's clock that is more than a second ahead of the node's, and a signed header that nobody links. No answer is wrong. The fix of [B969](B969-ancestors-dated-ahead.md) caused it.

## How it showed

Found by a tester who reviewed B969, on real processes, in 4 runs of 4. The node's clock was right, and the sequencer's was 3 s ahead (1.5 s in one run).
A peer announced one header, 500 blocks up a branch that nobody had, and left. In one run that block was submitted instead. The node was then restarted.

It followed the tip, but refused queries for all of the 45 s that were watched, and after a second restart too (one run). It said that it was "waiting for a block signed since this node started", though its head was one, and advised checking its own clock.
In three runs the chain was then stopped and the sequencer's clock put right. The node still refused 15 s later, long after its head's date. The next rightly dated block ended the refusal.

| Otherwise the same | Live after |
|---|---|
| without the header | under 1 s (2 runs) |
| the sequencer's clock right, 0.5 s ahead or 3 s behind | 10 s (4 runs) |
| before the fix of B969 | 10 s (3 runs) |

Headers alone may cost 10 s (P25, P26). A wrong clock may keep a node `syncing`, but the node must say why, and nothing may linger once the clock is right.

## Cause

`mayFillGap` in `liveness/clock.go` takes each head that is dated more than a second ahead for an ancestor of the saved header, until the head is as high or as heavy as that. Neither time nor finality ends this, and the mark stays when the date has passed.
Only the sequencer can sign such a header, but anyone can replay it.

The work grows meanwhile. Each such head is remembered, and one whose parent has left the tree joins the `orphans` that every decision goes through.
In a test of the stages, 1,000 blocks left 1,000 orphans if each certificate came before its block, and one if finality lagged by a block. The height of the saved header bounds that.

## Fix

One was tried, and undone. It took no block that is dated later than the saved header for its ancestor, unless it was more than `--max-head-age` ahead of the clock. The node of the case above was then live after 10 s.
But dates can fall along a chain, so that gave a wrong answer, [B982](B982-gap-after-a-clock-was-put-back.md). A wider margin than a second would likewise open B969 again by as much. The reason should name the header and both clocks, and does not.

## Tests

`TestBugAnUnlinkedHeaderAndASmallSkewKeepANodeSyncing` is expected to fail, and passes without the fix of B969. `TestNeitherAnUnlinkedHeaderNorASkewAloneKeepsANodeSyncing` is its control.

## Cost

None.

## Review

This is of the attempt, by a tester who did not write it, at `178d54a4`. **It should be undone: it trades a refusal for a wrong answer, [B982](B982-gap-after-a-clock-was-put-back.md).**
Its author had foreseen that, but counted it as B980. The node refused in that case before this fix, and the peer need not hold anything back.

Run on real processes, once each:

- With a skew of 3 s the node was live after 10 s. Without the fix it still refused after 25 s.
- It left more than its author said. With a steady skew of 90 s, which is over `--max-head-age`, a rightly dated header still kept the node refusing for the 25 s that were watched. Without the header it was live after 1 s.
- The cases of B969 stayed `syncing`: the first with blocks dated 30 and 120 s ahead, and the two gaps with 45 and 120 s.

The node's own clock was not moved. The two tests that should pass fail without the fix. No existing test was weakened.
