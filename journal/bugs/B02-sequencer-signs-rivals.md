# B02. The sequencer signed rivals of its own blocks, final ones included

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A sequencer that was started before its node had caught up signed a dead branch for ever without an error, or finalized it and halted nodes. Two sequencers could share one journal.

## Cause

`Open` built on any head. The node accepted a block that finality had ruled out. The journal was off by default, and had no lock.

## Fix

- `tessel_status` gives the `best` header and the highest `certified` block that the node knows, and says whether it is `isolated`: it knows of other nodes, but no peer has told it its tip.
  `best` includes a former head that the node has lost from its disk.
- `Open` waits up to 10 s for a node that is isolated, or knows of something better than the block that it would build on, and then fails with `ErrNodeBehind`.
  Before each block the sequencer checks again, and signs nothing while the node has halted or knows of another signer's better block. `AllowRivals` opts out; the devnet uses it.
- A block that finality rules out is an error, and neither it nor its segments are published.
- The journal is required unless `NoJournal` is set. It and the state's directory are locked.
- If the journal fails, `Seal` returns no block, and the sequencer signs nothing until it is opened again.
- After a missed key rotation, the journal's blocks of the retired key are passed over, and not called damaged. The sequencer refuses to sign with a key that the genesis does not list for the height.

A sequencer knows only what its journal and its node know. With a new journal, on a node that was given no other node, or whose peers of the first 5 s are all behind or lying, it takes what it is shown for the chain.
It stops as soon as the node learns better. Two signers with separate journals can also both sign before either's node has heard of the other. [The guide](../../docs/launching.md#for-real) says how to fail over.

## Tests

The first cases pass: `sequencer.TestASequencerOpenedOnANodeThatIsBehindSignsNoRivalOfAFinalBlock`, `TestByDefaultASequencerSignsOneBlockAtAHeight`, `TestTwoSequencersCannotShareOneJournal`,
and on real processes `e2e.TestASequencerThatStartsBeforeItsNodeHasSyncedContinuesTheChain` (a long test).
**The first two were altered:** they skipped themselves once a journal was required. They now run with `NoJournal`, and the second also demands that `Open` fails without it.

The rest are in `sequencer/handover_test.go` and `node/submit_test.go`.

In a run by hand, a signer that made a block every 5 ms was killed together with its node 30 times. The node's disk was wiped seven times, three of them with the journal. Of 2,902 confirmed blocks no two had one height, and no node saw a reorg.

## Cost

`sequencer.Config` needs `Journal` or `NoJournal`, so the journal's two fsyncs are now in every block's lag by default; they have not been measured. `tessel_status` has three more fields.
A sequencer does not start while its node is isolated, nor go on while the node knows a better header, even one whose block is lost for good. That takes an operator, and `AllowRivals`.

## Review

Someone who did not write the fix tried failovers, invalid blocks and streaming against a stand-in node. Four faults were found and fixed; their tests are in `sequencer/failover_test.go`.

- Blocks that were signed while the node was down outweighed a standby's, so they were handed over and replaced those. Any better header than the last that was *handed over* now stops the sequencer,
  and `Open` refuses to replace a block that is not in its journal.
- A node that had just come back was trusted before it had heard a peer. The sequencer now waits up to 10 s for that, once after each outage. Then it goes on, or a node whose peers have left would stop the chain.
- Once the node had found the journal's last block invalid, `Open` failed for good, even with `AllowRivals`. With that it now leaves the block behind.
- A sequencer that had refused to sign went on streaming segments.

The two altered tests are stricter than before, since they can no longer skip themselves.

A second reviewer read those repairs, and fixed two faults. Both tests use the stand-in node, and failed before.

- The wait of 10 s began again with each call. A caller with a shorter timeout so never got its blocks to a node that had no peer (`TestTheWaitForAPeerIsBoundedThoughEachCallEndsSooner`).
- A signer that took over built at once on the word of its node's first peer, though a second was about to show the tip. Unless the node's head is the journal's last block, or the node has no peers, `Open` now
  gives it 5 s and then judges it again (`TestANewSignerDoesNotTakeTheWordOfTheFirstPeer`). That is the cost: a failover takes 5 s longer, as does a first start, or any with `NoJournal`.

The 10 s and the 5 s were both skipped in cases that needed them. One rule has replaced the first and widened the second: see [B721](B721-first-peers-word.md) and [B722](B722-signing-on-an-isolated-node.md).

Two limits cannot be removed.

- **Blocks that no peer shows.** Take a chain that stopped at block 9, and one whose block 10 is held only by nodes that have not been heard yet. A signer with a new journal sees the same in both, for as long as
  the network cares to be slow. It must sign block 10 in the first, so it signs a rival in the second. Only knowledge from outside helps, such as the old journal. It stops once its node hears of a better block.
- **A heavier header that leads nowhere** stops the sequencer until finality passes its height, or it is opened with `AllowRivals`. Only a key that the genesis lists for that height can sign one, but any peer can replay
  one from a lost branch to a node that lacks the branch. It looks the same as another signer's block that is slow to arrive, so any timeout would sign rivals. Stopping is what is promised: the sequencer does not build
  on a node that knows of a better header. Nothing is lost, no answer is wrong, and the error names the header.

A third reviewer saw the second's two tests fail without their fixes, and found one fault, now fixed. Time in which a node hung counted towards its 10 s, so once it came back it was handed blocks before it could
hear of a standby's (`TestANodeThatHangsWhileItWaitsForAPeerIsWaitedForAgain`, with the stand-in node, which failed before).

A fourth found that this held only if the call failed. A node that answered the waiting call when it came back still had the whole hang counted. One call now counts for a second at most
(`TestAHangThatEndsInAnAnswerIsNoWaitForAPeer`, with the stand-in node, which failed before). So an isolated node that takes longer than that over each answer is waited for longer than 10 s.
A fifth read that change and found no fault. Its test failed without it, and passed five times under `-race`. No real node was run.
