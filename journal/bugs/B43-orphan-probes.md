# B43. Replayed headers of a lost branch stopped the download

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A peer sent every other header of a branch that had lost, and left. The node probed below each of them for as long as they were above finality, fetched 368 MB of headers that it had saved, and fell behind.

## Cause

Each loose header was a gap, however light. A peer that lacked the branch answered a probe from its own chain. And each gap was tried again every 8 s, so a few dozen took all of the peer's time.

## Fix

- A fragment is a gap only if one of its headers beats the best chain that the node has whole.
- A server refuses a probe that reaches up to a tip that it does not have.
- The gaps that one peer has failed to fill share one try in 8 s between them.

## Tests

`TestAReplayedHeaderThatIsLighterThanTheHeadCausesNoRequest` holds the first part, and `TestHeavyHeadersThatNobodyCanLinkCostLittle` the others.
The first cases, `TestOneReplayedHeaderOfALostBranchIsNotProbedForEver` and `TestReplayedHeadersOfALostBranchDoNotStopTheDownload`, now pass.

## Cost

The protocol changes for probes, in a way that old askers already handle. A peer that has long lacked a branch, among many such gaps, may be asked for it up to 8 s later for each of them.

## Review

Someone who did not write the fix tried to break it. Replayed headers that beat the node's head still make gaps, as they must, and together with slow refusers they stopped the download: see [B160](B160-stolen-turns.md).
The checker's new bounds on headers and probes were read, and are stricter than before. They blamed no node in 300 whole and 200 streamed seeds of the swarm.
By reading, they could blame a sound node if more than eight peers answered one probe late, or if a liar answered probes with saved headers.
