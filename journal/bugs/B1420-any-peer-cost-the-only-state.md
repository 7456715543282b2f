# B1420. Any peer, even one with no state, made a node empty the only state

**Partly open.** A node still gives up such a state for a peer that proves one chunk and then leaves, and has none until another peer or a file supplies it.

## How it showed

Reports `t-record/01` and `t-record/03`. Found by a tester (a model), on real processes. A moved chain's only node with a state lost its `.history` file. It had one new peer, so after 30 s it emptied its state, and both were stuck (P13).
An archive did the same though one of its blocks was bad, if it had a peer or the block was not final.

## Cause

The wait for a final head took any message from a peer for a sign that the state could be replaced. An archive read its blocks only if it had no peer, and only the final ones.

## Fix

The wait ends only on evidence. An archive reads every block up to its last head. Any other node asks its peers for a 65,536th of the state, and waits until a chunk of that has passed its proof, or [a file has been verified](B1214-damaged-state-file-costs-the-state.md).

Fetching the new state beside the old would need no evidence, but [needs room for two](../emptying-a-state.md). So a peer that proves one chunk and then leaves for good can still cost the state.

## Tests

`TestAStateThatHasLostItsUndoIsKeptUntilAPeerShowsThatItHasOne` and `TestAnArchiveReadsItsBlocksUpToItsHeadBeforeItGivesUpItsStateThoughItHasPeers`.
`TestBugAPeerThatProvesOneChunkAndLeavesCostsAStateThatHasLostItsUndo` shows what is left, and `TestAStateThatWasGivenUpForAPeerThatLeftIsFetchedFromTheNext` bounds it.

## Cost

An archive reads its blocks twice before such a replay. On a chain with no certificate yet, peers have no state to show, so an archive that has lost both its history and a block waits for the first.
