# B866. A signer that is cut off can sign blocks of which a standby cannot know

**Fixed** by [a group of signers](../group-member.md), which publishes a block only once a majority has saved it. `TestAGroupLosesNoBlockWhenItsLeaderIsCutOff` runs the two cases that were left, on Raft and real nodes.
**Two lone signers can still sign rivals,** as is shown below, and a lone signer no longer promises otherwise. `TestALoneSignerLosesNoBlockThatItSignsBeyondACut` holds what it does promise.
The rest of this page describes `d759740e`, and its roll call, which has been deleted.

## How it showed

Found by the review of [B722](B722-signing-on-an-isolated-node.md), on real processes. A signer went on for 10 s after a cut, and those blocks replaced the confirmed ones of a standby that started 46 s later.

## Cause

The node took 10 s of silence to notice a cut, and until then its status said nothing of it.

## Fix

Before it signs or hands over anything, the sequencer calls `tessel_freshStatus`. The node pings its pins, or all peers if it has none, and answers once a majority of the pins, or any peer, have echoed a ping that was sent after the call.
If they have not within 10 s it says `settling`. So a call that begins after a cut signs nothing that anyone sees.

A peer takes two pings a second, so the node begins one such roll call a second, after a burst of four. A signer that makes more than a block a second goes by the last one, and can sign for up to a second after a cut.

An echo proved too little, and a late one less: see [B867](B867-pong-overtakes-the-header.md) and [B869](B869-answer-held-up-by-a-cut.md). Nor does a pin count that has missed a key rotation ([B900](B900-pins-that-missed-a-rotation.md)), or that has one which the node lacks ([B975](B975-pins-with-an-unknown-rotation.md)).
The last takes pins that have that fix too.

## What is left

- **A cut between the answers and the block's leaving.** The blocks of that one call are saved and confirmed, but no peer has them. Whatever the last message before a block is, the cut can come after it.
  The answers may be a second old, or as old as the second of two slow roll calls.
  Waiting for a peer to acknowledge the block would turn the success into an error, but the rival would be signed and in the node all the same. At equal weights, one such block loses once the standby has signed two.
- **A cut that leaves the node a majority of its pins**, or any peer if it has no pins, while a standby with other pins is started beyond it. The node sees the same as when the other nodes have stopped, and must sign then.
  The same holds if it restarts among such peers, and they are behind. A standby whose node has the same pins is `settling` in that case, and signs nothing.

Only stopping the old signer, and comparing its last block with the standby's head, excludes both. [The guide](../../docs/launching.md#for-real) says so.

### Why no signer can avoid these rivals

Two things are taken as given. A signed, valid block counts by itself: whoever holds it follows it if it is the heaviest, and its weight is the caller's choice. And a signer or standby goes on when the machines that it does not need have died.
No node can tell a dead machine from one beyond a cut.

**The instant of signing.** Let A be the signer, B the standby, and P the first of their three pins to be given A's block X. Whatever messages come before X, compare two runs:

1. A and P die just before X is signed.
2. At that instant A and P are cut off from the rest instead. Neither can know that yet, so X is signed and reaches P.

B receives exactly the same in both. In the first it must take over, so in the second it signs and confirms a rival Y too. When the cut heals, P shows X, and if that is the heavier every node must drop Y.
Nothing that A does afterwards helps, such as waiting for acknowledgements or reporting an error, for P has X. Nor does announcing X beforehand, for B would hear that in both runs.

**A cut that leaves each side enough peers.** Suppose that some peers are enough for A, and others, with none in common, for B. Cut the network between the two groups.
A sees what it would if B's side had died, and B what it would if A's had. Each must sign then, so both do. The only cure is that any two such groups overlap, which a majority of the same pins ensures.
A node cannot enforce that, for it need never have heard of the other signer or its pins.

So a fix must give up one of the two givens. Without the second, the chain stops until someone has looked at the old signer, which is what the guide asks.
Without the first, the pins would run a consensus protocol: a block would count only with a majority's signatures, or they would durably grant each signer its weights and acknowledge each block, so that a confirmed one always wins.
That changes what a block, its weight and `Seal` mean. It was not tried.

## Tests

`sequencer.TestNothingIsSignedRightAfterACut`, with real nodes, which failed before. On real processes the old signer made three blocks after the cut, which replaced a standby's two; now it makes none (one run each).
`TestBugASignerBeyondACutSignsWhatAStandbyCannotKnow` shows the two cases that are left, and is expected to fail.
On real processes, a signer that was cut off with two of its three pins replaced both blocks of a standby whose only pin was the third (one run).

## Cost

Each block's lag grows by a round trip to the slowest pin of the fastest majority, and up to 2 ms. That was not measured. A ping that is lost, or waits behind a full link, holds up the block, and after 15 s or more the call fails.
The submit port and the admin socket have one more method. `AllowIsolated` and `AllowRivals` skip it, as does a `sequencer.Node` that lacks `FreshStatus`.

## Review

A tester who did not write the fix reran the case on real processes: nothing was signed after the cut. The test fails if the sequencer asks for the plain status. Two things broke, at `06185b5e`.

- **A pong can overtake a header.** The signer's node was cut off for 1 to 4 s, in which a standby with the same pins signed a block. The signer was opened just after the cut had healed, and sealed at once.
  It signed a rival in 7 of 12 runs with one pin and 2 of 18 with three, and one of the two confirmed blocks was replaced. So did, once, a call that began during the cut. A ping takes the stream, and a lost announcement is repeated as a datagram in its own time.
  It did not happen without the cut (5 runs), 2 s after it (4), over TCP (5), with a round trip of 80 ms (14), or with the example, which waits 2 s (8).
- **Pongs count against a peer's two messages a second.** With a signer of two blocks a second, and `tessel_freshStatus` polled on its only peer, one dropped the other within 40 s in four of four runs. In three a block then waited 5 s. Without the polling neither did in 170 s.

The median time of `Seal`, on real processes on one machine, with a block every 2 s and one run of 70 to 80 s each:

| Pins | Before | After |
|---|---|---|
| three, on loopback | 12 ms | 15 ms |
| three, with round trips of 20, 80 and 200 ms | 11 ms | 94 ms |
| three, with a quarter of all packets lost | 22 ms | 49 ms |
| three, over TCP at 5 Mbit/s, with blocks of 900 kB | 76 ms | 84 ms (at p90, 201 and 391) |
| one that fetches history from the node at 1 Mbit/s | 9 ms | 74 ms |
| the same over TCP | 8 ms | 535 ms (2.2 s at 256 kbit/s) |

No call failed in those runs, nor with twelve mute peers beside an honest one, nor with pins that ran the older program. Signers of 5 and of about 40 blocks a second made 3 and 30 after a cut, which is within the second that is stated.
If the signer's own node is older than the sequencer, `Open` fails with `no such method: "tessel_freshStatus"`, so upgrade the node first.

A second review, at `4afbb7df`, found a case that needs no cut. **Pins that have all missed a key rotation answer the roll call, but refuse the new key's first block.**
The signer confirmed that block, was dropped by the pins, and was stopped. A standby with the same pins then confirmed a rival, in three of three runs on real processes, and in one at the commit before.
In the two of those three in which the pins were then updated, one of the blocks was replaced. With one pin of three on the old file the chain went on (two runs). With two it stopped after one block, and the standby signed nothing (one run).
That is fixed in [B900](B900-pins-that-missed-a-rotation.md).
