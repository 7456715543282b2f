# B246. On a stopped chain, a header that nobody supplies keeps a damaged node refusing

**Partly open.** A node with `--allow-stale-start` that has found any damage, and knows of a heavier signed header whose blocks nobody supplies, can refuse queries for as long as the chain stands still,
although its head is right. No answer is wrong. `tessel db unwind` at its head ends that, and so does a chain that outweighs the header, or finality that rules it out.

## How it showed

`audit --bad-signer --damage --nodes 3`, which gives a node 20 s to be live again, failed in the review of [B08](B08-answers-from-the-past.md). The signer had made a heavier branch, and no node could get all of it.

Three storms of [the outside check](../results/promises.md#every-failed-run) met it too. In two the chain was running, and in one of those the node had no `--allow-stale-start`: it followed each new block, and refused while the header was heavier.

## Cause

The fix of B08 takes every known header for a witness of the former head, since the record of that head may be an older copy. Unlike promise 3's refusal, that wait does not lapse.

## Fix

A header stops counting once every node that is known has been heard, and none says that it holds blocks that may be better. With that, and a shorter hearing, seed 24502 passes. Seeds 24504 and 24505 still fail.
There the sound peers were waiting for the same branch. By reading, they hold parts of it, and a status does not tell those from a chain that is whole. In a large network a node never hears everyone.

A plain timeout would bring back B08's wrong answer. What is left to try is to have a status name the peer's head, and after the hearing to count only headers that some peer has shown as its head.

## Tests

`TestAfterALossAHeaderThatNobodyStandsByHoldsNoNodeBack` holds the part that is fixed. `TestBugAHeaderThatNobodySuppliesKeepsADamagedNodeRefusingOnAStoppedChain` is expected to fail.

## Cost

If no known node has the former head any more, and its record is an older copy, the node answers as the old disk that it then is.
