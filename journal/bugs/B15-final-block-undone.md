# B15. A subscriber to `changes` was sent `undo` for a block that it had been told was final

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A subscriber heard from one node that block 20 was final, and resumed on another that had the block but not its certificate. A heavier rival reached that node, which sent `undo` for block 20.

## Cause

A subscription carried only the blocks that the caller had applied. The second node could not know what the first had said.

## Fix

`tessel_subscribe` takes `finalized`, the ref from the last event. A subscription keeps the highest final block that either side has named, and its position always descends from that block:

- It never resumes below it, nor on a chain that lacks it. The error is that for an `after` that does not fit.
- While the node is on a rival of it, events pause. If the node's own finality rules it out, the subscription ends with `-32004`.
- No event names a lower block as `finalized`.

`client.Follower`, and so `examples/mirror`, always sends it. `ResumeChanges` in packages `client` and `node` does for other callers. One that leaves it out is protected only by what its present node knows.

## Tests

In `internal/ops/rpc/resume_test.go`: `TestABlockThatASubscriberCallsFinalIsNotUndoneByANodeWithoutTheCertificate`, `TestASubscriptionNeverResumesBelowItsFinalBlockNorOnARivalOfIt`,
`TestASubscriberIsToldIfTheNodesFinalityRulesOutItsOwn` and `TestAFollowerTellsEachNodeWhichBlockIsFinal`. Each fails if the node ignores the parameter.

The outside check's `final-undone` passes once its second subscription sends `finalized`, which is the only change made to it. Unchanged it still fails, as it must.
A storm (`--tree --seed 1`) whose followers send it undid no final block in 6,517 events.

## Cost

A new parameter, which older nodes refuse, so a new `Follower` needs new nodes. A subscriber hears nothing from a node that has left its final block, until that node is back.

## Review

Someone who did not write the fix read it for a way to an `undo` of the final block: a second reorg amid a plan, a final block that is pruned or above the head, and a node that is behind. None was found.
The four tests fail when the node ignores the parameter. `.ci/fleet` passes.

The change to the outside check is right. No node can know what another has called final, so the caller must say, and the check judges what it did before. `final-undone` was run again with it, and passes.
