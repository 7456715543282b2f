# B1120. A node on an old disk approved a certificate for a dead branch, and nodes halted for good

## How it showed

Report `finality/03`. Found by a tester (a model), on real processes. A watcher's machine came back from a backup, and the watcher asked again for a block that a reorg had since replaced. Its node had heard no peer, and agreed. Two conflicting certificates then halted every node that saw them. A node must catch up before it votes.

## Cause

The check asked whether the block was on the head's chain, and never whether that head was current.

## Fix

`Node.checkCaughtUp` now comes last in the check, for any block that is not final already. It passes in two cases:

- The node is live on a proof of freshness. Its head is also under 10 s old, or it is hearing its peers. That second condition is for a node that was cut off or paused after its proof.
- It has no proof, but its own signer has given it a new block in this run, it is hearing its peers, and it knows of no heavier header.

Demanding a proof always was rejected: a signer of `d759740e` covers no nonces, so finality would stop during the documented upgrade. Demanding that the node hear its peers always was rejected too.
That needs a majority of its pins, so one member of a group that is down could stop finality while the chain runs.

A node that is cut off can still approve for 10 s, and no check at one node can exclude a reorg that it is about to hear of. A single watcher with a `Dir` signs no rival even then.

## Tests

`TestANodeThatHasNotCaughtUpApprovesNoCertificate`. It was seen to fail without the fix.

## Cost

A node that is started while the chain is stopped takes a new certificate only with `force`.
