# B08. With `--allow-stale-start` a node answered from below its former head

## How it showed

A node that had answered at block 100 lost the end of its newest log, said so, and answered at 71 with `stale: false`.
Also, a head that a certificate had ruled out came back after a power cut.

## Cause

Nothing recorded how far the node had come, outside the log that was lost. And the node unwound for a certificate, and answered on the other branch, before that certificate was saved.

## Fix

Every commit records the *tip*: the best block whose whole chain is then saved, which no head can have beaten. It is in the progress, and also in `TAIL` and the manifest, so it outlives the log.
A starting node goes live only when its head is as good as that tip, or the tip is invalid, excluded, passed by finality or signed with a retired key (`liveness/floor.go`).
If all of `blocks/` is lost or is an older copy, the height of the state stands in for it, provided that the state is more than eight blocks ahead: a crash can explain fewer. Both are saved, so a second start refuses too. `tessel db unwind` lowers them, for a chain whose blocks nobody has.

The applier leaves a ruled-out branch only once the finality that rules it out is saved. Until then the node is `unwinding`.

A node cannot tell that its tip is ruled out if it has also lost the headers that would show it. It then refuses until a heavier head comes, or finality passes that height.
The floor is itself on disk. If both `blocks/` and `state/` are lost or put back from an older copy, the directory is an old disk, and nothing is detected.

## Tests

The four `TestBug…` tests of B08, `TestAStaleStartRefusesAfterALossUntilItIsBackAtItsFormerHead`, `TestAStaleStartWhoseBlocksAreAnOlderCopyDoesNotAnswerFromThePast`, `TestTheHeadLeavesARuledOutBranchOnlyOnceTheCertificateIsSaved` and `TestTheTipOutlivesTheLogThatHeldIt`.
`TestAFormerHeadThatIsRuledOutHoldsNoStartBack` guards against refusing too much.
The outside check's `stale-start`, which showed it, passes.

## Cost

The format of `blocks/` is 4. Every commit that completes a block carries the progress, which is about 1.5 KB. An unwind for finality waits for one commit.
A node that has lost blocks refuses until it has them again, which for one that was catching up means all that it had downloaded without a gap.
