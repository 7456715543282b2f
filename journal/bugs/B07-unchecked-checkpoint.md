# B07. A node was live on a chain without its configured checkpoint

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A directory that was begun at block 100 went live with a `--checkpoint` at 50 on another branch. A peer that replayed six old certificates could have any checkpoint dropped,
and a peer could put the base up to 64 blocks below it. With the flag removed, or with another node's `state/`, the base was above 0 with no checkpoint at all.

## Cause

The checkpoint was handled as one more old certificate: compared once, if that was cheap, and otherwise dropped. The same went for a saved conflict, which a damaged header made the node forget.
Nothing recorded under which checkpoint a state had been fetched.

## Fix

- The checkpoint and the saved certificates stay open (`finality/claims.go`) until they have been compared with the node's chain, and no query is answered before. A damaged header is fetched again first.
- If the node's headers begin above the checkpoint, the repairer links them down to it, 2,048 at a time and from the disk where it can. They are saved, so a restart carries on.
- No chunk below the checkpoint is taken.
- `Progress.FetchedUnder` records the checkpoint of a fetched state. It stands if the flag is left out, and the log says so.
- With no checkpoint, given or kept, a state whose base is above what the node has itself checked is set aside and built again.

## Tests

The first cases pass: the six `TestBug…` tests of checkpoints in `internal/stages`, `node` and `e2e`, and the outside check's `low-checkpoint`. So do its `restore`, `skips` and `returning`.
The first seven tests in `internal/stages/checkpoint_test.go` hold the rest, and each fails on the old code.
`TestCheckpointsThatKeepChangingLeaveANodeThatReachesTheTip` starts a node with true, mistyped and no checkpoints in turn. It showed that a first version of this fix could keep a mistyped one, and now passes 1,000 seeds.

## Cost

A node with a checkpoint below its first header refuses queries until some peer has sent the headers between, at one round trip and a commit or two for each 2,048: 499,000 took 21 s on loopback. If no peer has them, it needs a higher checkpoint.
A node that loses `blocks/` and is also started without its checkpoint replays from block 0. The progress has one more field.

## Review

Someone who did not write the fix read it, and ran it with wrong checkpoints on real branches. No node answered without its checkpoint.
But a wrong one that was given in mid-snapshot, above the first chunk, was recorded as the one under which the state was fetched. With the flag left out the node kept it, and halted.
It now keeps the block of its first chunk, or its base: `TestAWrongCheckpointThatWasGivenInMidSnapshotIsNotKeptWhenNoneIsGiven`.
