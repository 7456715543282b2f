# A signer in a group, and what a lone one still promises

Package `group` replicates the journal. This page is about package `sequencer`, which stands between that journal and the embedder.
At `d759740e` a failover took four steps by hand, and a signer that was cut off could confirm blocks that a standby then replaced ([B866](bugs/B866-signing-beyond-a-cut.md)).

What this page says of `AllowRivals`, and of blocks below the high-water mark, has been [replaced](signing-rules.md).

## One journal for both

A lone signer and a member use the same files, in the released format, with one new kind for a move of the tip. An entry names the count and the tip that it follows.
So safety needs no lease and no clock: whatever a member believes, its block commits only on top of the last entry. One goroutine hands blocks to the node, and it reads only the committed journal.

## The high-water mark

| Option | Outcome |
|---|---|
| A number in each entry | Not built. A released journal has none. And the mark must fall when finality rules out the heaviest branch, but only to the next branch that can still win, which one number cannot say |
| The node's `best` alone | A node that was put back to an old disk has forgotten. It is used as well, and is all that `NoJournal` has after a restart |
| **Derived from the journal's headers** | Chosen. `Open` reads the headers and skips the payloads |

Deriving it is sound only if forgetting removes nothing that counts. The journal used to forget up to the node's final *height*. If a branch that the signer had left became final, that deleted the heavier blocks and kept a lighter one.
It now forgets only up to a final block of the head's own chain.

`AllowRivals` does not lower the mark for lost blocks, since a node may have answered from them. The first version lowered it for any block that the node refused, though a full disk refuses too. It now takes `data.invalid`.

## The embedder's loop

All recovery is in one call, `Lead`. After any error a member becomes a standby, follows the journal, and takes over again if it is still elected. There is no separate path for a rejected block, an undecided one or a restart.

`Engine.Apply` is called for the engine's own blocks too. The first sketch called it only for others'. An engine that crashed after building a block would then have had a head that no journal or node knew, and no way to find its parent.

An invalid block is not given up automatically. One member whose node has a wrong rule would drop confirmed blocks; as it is, that member only passes the lead on.

A streamed block's segments wait until its parent has been handed over. Otherwise the node, which keeps one attempt, would need every segment twice. They still leave before the block's own header.

What went wrong on the way:

- Members that were all unfit passed the lead every 250 ms, which made 30 elections in 5 s on real nodes. Each now does so once in 2 s.
- `Commit` shows an entry before its file is durable, to keep two fsyncs out of the lag. `Forget` could then delete the only durable one. Found by reading.
- A leader saved its state between two blocks whenever finality passed it, as a lone signer does. A member now does that in the background. The gain was not measured.

## Handing over a branch

100 full blocks, to a real node in the same process, on three cores of a machine with a load of 280. Two runs each:

| How | Saved | Applied |
|---|---|---|
| In order, in segments, as before | 3.4, 3.7 s | 3.4, 3.8 s |
| In order, whole | 2.4, 1.6 s | 2.5, 1.7 s |
| **Whole, eight at a time** | 0.74, 0.87 s | 1.1, 1.4 s |

So no new call was needed. Peers must fetch a block that was handed over whole, so up to eight blocks, and the last of any branch, still go in segments.

`BenchmarkFullBlocks` also counts the state, the signatures and the journal. A branch of 200 took 12.3, 11.5 and 11.1 s before, and 4.9, 4.7 and 4.7 s after, run alternately under the same load.
One by one, a lone signer took 84 ms a block, and that path has not changed. Two thirds of the benchmark's CPU time is the state tree, which the signer and the node each compute.

## The roll call

Before each block, a signer's node used to ask its pins for their tips. That cost a round trip in every block's lag and brought seven bugs (B867 to B869, B900, B902, B903, B975).
It could not close [B866](bugs/B866-signing-beyond-a-cut.md): an answer says what a pin knew, and not that it has the new block. So it is deleted.
A lone signer promises no rival only while no other has run and its journal is current. It now signs on for up to 10 s after a cut, until its node is `settling`.
That is within the contract: with no other signer, what it signs beyond a cut is the chain.

## Proofs of freshness

Only the leader's node supplies challenges. A standby's node takes its own member for the signer at first, and after two intervals and 0.5 s asks all its peers, so nodes behind it go live too.
Where the standbys' nodes have no path to the leader's, starting nodes get blocks and stay `syncing`. Passing digests and their paths through the group would cure that, and was not built.
