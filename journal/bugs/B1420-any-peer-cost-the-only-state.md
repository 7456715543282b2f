# B1420. Any peer, even one with no state, made a node empty the only state

## How it showed

Reports `t-record/01` and `t-record/03`. Found by a tester (a model), on real processes. A moved chain's only node with a state lost its `.history` file. It had one new peer, so after 30 s it emptied its state, and both were stuck (P13).
An archive did the same though one of its blocks was bad, if it had a peer or the block was not final.

## Cause

The wait for a final head took any message from a peer for a sign that the state could be replaced, and the state was emptied before the download began. An archive read its blocks only if it had no peer, and only the final ones.

## Fix

An archive reads every block up to its last head before it replays. Any other node [fetches the new state beside the old](../fetching-beside-a-kept-state.md), and goes back to the old one if its head becomes final first.

A first fix only asked for better evidence: a proved chunk from a peer, or [a verified file](B1214-damaged-state-file-costs-the-state.md). A peer that proved one chunk and then left still cost the state. That evidence now only decides when the download begins.

A tester (a model) then found that a finished download replaced the old state though a block above finality was bad, and no peer had it. The download now ends only once the blocks up to the old head, or to a better one, have been read.

## Tests

`TestADownloadReplacesTheKeptStateOnlyOnceTheBlocksUpToItsHeadAreSound` failed without that.
`TestAStateThatHasLostItsUndoIsKeptUntilAPeerShowsThatItHasOne` and `TestAnArchiveReadsItsBlocksUpToItsHeadBeforeItGivesUpItsStateThoughItHasPeers` failed without the first fix.
`TestAPeerThatProvesOneChunkAndLeavesDoesNotCostAStateThatHasLostItsUndo`, `TestAFinalHeadRepairsAStateThoughHalfOfAnotherHasBeenFetched`, `TestAPowerCutAnywhereInADownloadLeavesAStateThatNeedsNoPeer`
and `TestWithoutRoomForTwoStatesANodeKeepsItsOwnAndSaysWhatItNeeds` failed with the first fix alone.

## Cost

An archive reads its blocks twice before such a replay. The download needs room for a second state; without it the node waits for finality, and says how much is lacking.
On a chain with no certificate yet, peers have no state to show, so an archive that has lost both its history and a block waits for the first.
