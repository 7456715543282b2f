# B246. A header that nobody supplies keeps a damaged node refusing

**Partly open.** A node that has found any damage at its start, and knows of a heavier signed header whose blocks nobody supplies, refuses queries
if some node that it knows of is not its peer, or a liar claims the blocks. In a large network the first is always so. The header must be from before the start, or be shown in the first 16 s of listening; on a stopped chain any will do.
It needs neither a stopped chain nor `--allow-stale-start`: the node follows each new block, and refuses all the while. Its head may be right, and no answer is wrong.
That lasts until the chain outweighs the header or finality rules it out, so a very heavy header holds the node for a whole stall of finality. On a stopped chain, `tessel db unwind` at its head ends it.

## How it showed

Found by a reviewer of the fix of B08, and the outside check.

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
`TestANodeThatNeverGotABlockCanHaveTheDiskOfOneThatAnsweredAtIt` shows the two nodes. `TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnAStoppedChain` and `…OnARunningChain` are expected to fail. A sound node passes the second.
The audit then passed on seed 24504 six times of six, on 24505 twice, and on 24502 and three new seeds once each. No damaged node took over 5 s to be live.

## Cost

The protocol gains `Status.stalled`, of about 40 bytes, which a node sends only while it is stalled. Older nodes ignore it, and are taken to stand by their best header.
A node that a loss holds back dials each bootstrap that is not its peer about every 7 s.

## Review

Someone who did not write the first fix broke it as described, and wrote the second. A third person read the second, and ran the stages' harness on a running chain, without the flag:
a node that had lost only `state/checkpoint` followed 60 new blocks, and still refused. That is the second marked test.

The fix has a price that is B08's: a node that did answer at the header, and whose tail was put back, answers below it once no peer stands by it.

The rest was only read. No fault was found in `stalledAt`. A sound node never joins its bootstraps in this way, so an ordinary network adds no load. But the dials do not slow down:
4,000 nodes that a loss held back at once would make about 530 a second at each bootstrap, which is half as many again as 16,000 lonely nodes make at each of three. That was reckoned, and not run.
