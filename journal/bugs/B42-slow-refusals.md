# B42. Ten peers that refused slowly froze a node beside twenty honest ones

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Near peers claimed the data, and refused each request just before it would have timed out. Some dialled again after each refusal. After ten minutes the node had not moved, and no honest peer had been asked.
Headers, blocks and snapshots were all open to this.

## Cause

Work goes to the peer that is expected to finish first, and liars can shape every part of that estimate. A refusal was cheaper than an answer, only timeouts widened the search, and a new connection had no strikes.

## Fix

One backstop under all of those rules: the [rota](../../internal/sync/fetch/rota.go). Headers, blocks and state have one each.

- A download has up to 10 s of slack. Time spends it while the node is late, and verified data earns it back at 1.25 times the chain's pace. Only signed times and verified bytes count.
- When it runs out, the peers that claim the next data take turns. The one whose turn it is gets work first, whatever its score, distance or site, and whatever the relay or the budget say.
- A peer keeps its turn while it delivers at that pace, which brings the node to the tip, and still has it when the node is next late. A refusal, a timeout or a slower pace sends it to the back.
- A new connection starts at the back. Every other turn goes to a peer that the node dialled and that has had none, since such a connection may be short.

A liar that is ahead in the queue still costs one turn: a second or two if it refuses or is silent, and up to 45 s if it drips. Liars that deliver at 1.25 times the chain's pace, or at 640 KB/s, keep their turn.
A turn is for one peer, so honest peers that reach that pace only together are sure of progress, and not of the tip.

## Tests

`TestPeersThatRefuseSlowlyAndDialAgainHideNoKindOfData` covers all three kinds of data, and two more tests beside it hold the order of turns. The cases that first showed the bug, `TestPeersThatRefuseHeadersSlowlyDoNotHideTheHonestOnes`,
`TestPeersThatRefuseABlockSlowlyAndDialAgainDoNotHideTheHonestOnes` and, on real nodes, `TestRealPeersThatRefuseHeadersSlowlyDoNotHideAnHonestArchive`, now pass.

## Cost

Nothing while a download gains. On a link or network that is slower than that, turns go on all the time, with pauses, and a block that is stuck may be asked for once more.
With 20 nodes on 10 Mbit/s after an outage, they took 1.22 to 1.29 copies, against 1.22 to 1.26 (simulated, eight seeds, an early form of the rota).
Seven attacks on 60 simulated nodes, one seed each, gave about the same lag and copies as before. No format changes.

## Review

Someone who did not write the fix tried to break it, and did in six ways: see [B160](B160-stolen-turns.md). A liar that claims only the next two blocks gained nothing, nor did thirty that drip the last parts of a snapshot.
Tests were added for the turns of newly dialled peers, for later blocks that hide a withheld one, and for a lean node among slow refusers. Liars that supply a large snapshot at just 640 KB/s were not tried.
By reading, liars can still let a node fall about 15 s behind again and again while the relay brings it nothing, since the slack is renewed whenever it has caught up.
