# B246. On a stopped chain, a header that nobody supplies keeps a damaged node refusing

**Partly open.** A node with `--allow-stale-start` that has found any damage, and knows of a heavier signed header whose blocks nobody supplies, refuses queries for as long as the chain stands still,
if some node that it knows of is not its peer, or a liar claims the blocks. In a large network the first is always so. Its head may be right, and no answer is wrong.
`tessel db unwind` at its head ends that, and so does a chain that outweighs the header, or finality that rules it out.

## How it showed

`audit --bad-signer --damage --nodes 3`, which gives a node 20 s to be live again, failed in the review of [B08](B08-answers-from-the-past.md), on seeds 24502, 24504 and 24505. The signer had made a heavier branch, and no node could get all of it.

Three storms of [the outside check](../results/promises.md#every-failed-run) met it too. In two the chain was running, and in one of those the node had no `--allow-stale-start`: it followed each new block, and refused while the header was heavier.

## Cause

The fix of B08 takes every known header for a witness of the former head, since the record of that head may be an older copy. Unlike promise 3's refusal, that wait does not lapse.

## Fix

A header stops counting once every node that is known has been heard, and none stands by a chain that is better than the head. A peer stands by the best header in its status.
One that has got no block for 6 s, and has nothing to replay or regain, names its head instead (`Status.stalled`).

The first fix guessed that from the heights in a status, and was wrong both ways. A peer that was still fetching, or had a shorter and heavier head, passed for having nothing better, which let B08's wrong answer back in.
One that had only passed on a header passed for being ahead.

Seed 24504 had two other causes. A node had lost its key, and the others waited to hear its old id, so an address at which another id has answered now counts as heard.
And a node that had any peer only visited its bootstrap, which shows no chain. While a loss holds it back, it now asks each bootstrap for a slot.

**The rest cannot be had together with B08.** One node never gets block 9, and loses a file. Another answers at 9, loses the same file, and has its blocks and tail put back from before. They have the same bytes on disk,
and get the same messages while the peer that holds block 9 is away. Any timeout, and any rule that heeds only the peers that are there, has the second answer at 8. So both refuse.

## Tests

`TestAfterALossAHeaderThatNobodyStandsByHoldsNoNodeBack`, those in `fetch/standing_test.go` and the last two in `peerset/everyone_test.go` hold the part that is fixed. All but the first were seen to fail without their part of it.
`TestANodeThatNeverGotABlockCanHaveTheDiskOfOneThatAnsweredAtIt` shows the two nodes. `TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnAStoppedChain` is expected to fail.
The audit then passed on seed 24504 six times of six, on 24505 twice, and on 24502 and three new seeds once each. No damaged node took over 5 s to be live.

## Cost

The protocol gains `Status.stalled`, of about 40 bytes, which a node sends only while it is stalled. Older nodes ignore it, and are taken to stand by their best header.
A node that a loss holds back dials each bootstrap that is not its peer about every 7 s.

## Review

Someone who did not write the first fix broke it as described, and wrote the second. Nobody else has checked that yet.
