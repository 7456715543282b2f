# B08. With `--allow-stale-start` a node answered from below its former head

**Partly open.** If `blocks.tail` is put back from an older copy, *and* the newest blocks are lost, *and* the state on disk shows nothing newer than that copy, a node with `--allow-stale-start` reports the loss
and answers once it is back at the copy's head, which is below its former one. Never restore `blocks.tail` by itself: delete it instead, or start without the flag. See [An older tail](#an-older-tail).
The fix also costs availability. A node that has lost data and the record of its head cannot know when it is back, so it waits for a new block even with the flag. The outside check met that once, on a stopped chain
and a directory that had been copied file by file while its node ran. A crash just after a new rule has dropped a long branch has the same effect on a sound disk.

## How it showed

A node that had answered at block 100 lost the end of its newest log, said so, and answered at 71 with `stale: false`.
Also, a head that a certificate had ruled out came back after a power cut.

## Cause

Nothing recorded how far the node had come, outside the log that was lost. And the node unwound for a certificate, and answered on the other branch, before that certificate was saved.

## Fix

Every commit records the *tip*: the best block whose whole chain is then saved, which no head can have beaten. It is in the progress, and also in the manifest and in `blocks.tail`, which lies beside `blocks/`. So it outlives the log, and the whole of that directory.
A starting node goes live only when its head is as good as that tip, or the tip is invalid, excluded, passed by finality or signed with a retired key (`liveness/floor.go`).
If `blocks.tail` is lost too, and anything shows a loss, the former head is unknown, and the node needs a head signed since its start. That is saved, so a second start refuses too. `tessel db unwind` lifts both, for a chain whose blocks nobody has.

The applier leaves a ruled-out branch only once the finality that rules it out is saved. Until then the node is `unwinding`.

A node cannot tell that its tip is ruled out if it has also lost the headers that would show it. It then refuses until a heavier head comes, or finality passes that height.
The floor is itself on disk. If `blocks.tail` is lost together with blocks whose loss leaves no trace, the directory is an old disk.

## Tests

The four `TestBug…` tests of B08, `TestAStaleStartRefusesAfterALossUntilItIsBackAtItsFormerHead`, `TestAStaleStartWhoseBlocksAreAnOlderCopyDoesNotAnswerFromThePast`, `TestTheHeadLeavesARuledOutBranchOnlyOnceTheCertificateIsSaved` and `TestTheTipOutlivesTheLogThatHeldIt`.
`TestAFormerHeadThatIsRuledOutHoldsNoStartBack` guards against refusing too much.
The outside check's `stale-start`, which showed it, passes.

## Cost

The format of `blocks/` is 4. Every commit that completes a block carries the progress, which is about 1.5 KB. It also reads `blocks.tail` back, which is 1 KB; that was not measured. An unwind for finality waits for one commit.
A node that has lost blocks refuses until it has them again, which for one that was catching up means all that it had downloaded without a gap.

## Review

Someone who did not write the fix tried to break it, and did. The tip was kept only inside `blocks/`, with the state's height standing in for it. So the node answered below its former head if `blocks/` was lost or
was an older copy while the state lagged, or if the newest log was lost together with the tail. The tail has moved out of `blocks/`, is written again if it is deleted under a running node, and its loss beside another ends the stale start.
Certificates had no floor at all, which is [B121](B121-lost-certificate.md).

`TestTheFormerHeadIsKnownExactlyWhateverIsLostInTheBlocksDirectory` and `TestALossThatAlsoTakesTheRecordOfTheFormerHeadEndsTheStaleStart` failed on the first fix. The rest of `floor_test.go` guards the new steps.
Each of those, and `TestAFormerHeadThatIsRuledOutHoldsNoStartBack`, was seen to fail with its step taken out.
Afterwards the outside check's `stale-start`, `deleted-log`, `conflict`, `offline` and `restore` passed, and so did three audits with `--damage`, one of them with `--power-cuts`.

A fourth person read `disprovesTip` and `mergeTail`, and started sound disks from about 26,000 kills and power cuts at fsyncs in the stages' harness: random forks with checkpoints and spilled windows, and long reorgs.
None was reported as damaged. But in two cases a sound node says that it has lost data, and waits for a new block despite `--allow-stale-start`. Both need a crash while the state on disk is more than 8 blocks up a branch that it is leaving:

- **Fixed:** a saved certificate has ruled the branch out, and the headers below the certified block have not come yet. That was new with `disprovesTip` (`TestAStateOnABranchThatACertificateRuledOutIsNotTakenForALoss`).
- **Open, and older:** the start before had a retired key or a new rule, which dropped the branch.

No answer is wrong, and the next signed block ends the wait. The open case is `TestBugAPowerCutWhileANewRuleDropsALongBranchIsTakenForALoss`. Someone else read that fix and ran its test, with no new attack.

## An older tail

A third person put back older copies of `blocks.tail` on top of a loss, in the stages' harness. The node answered below its former head even where the disk showed that the copy was old. That is fixed, and such a node waits for a block signed since its start:

- The state is above the tail's tip, and has passed final blocks that the store lacks, or had to be undone by more than the 8 blocks that a crash explains (`disprovesTip`).
- The tail is from a former `blocks/`, and the present one is damaged. Such a tail also used to replace a better tip, and to end a wait for a new block (`mergeTail`).

The tests are in `older_tail_test.go`, and those of these cases failed before. The cost is that a crash which leaves the state a few blocks ahead, together with a loss of final blocks, now also ends the stale start.

What is left cannot be told from the disk. One node stops at block 8 and loses its newest log. Another goes on to 10, loses that log, and is given its tail from block 8.
`TestAnOlderTailAndALostLogCanLeaveTheVeryBytesOfAnOldDiskThatLostItsLog` shows that every file of the two is the same, so no rule can let the first answer at 8 and hold the second back.
One more record on disk would only be one more file to put back. Two cases are left for a like reason, by reading: a state that is at most 8 blocks ahead looks like a crash, and one that leaves the final chain looks like a branch that finality has deleted.

The only cure is to hold both back: to want a new block after every loss. That was tried. On a chain that has stopped, no node then comes back by regaining its former head, and
`TestAStaleStartRefusesAfterALossUntilItIsBackAtItsFormerHead` and two more tests, which require that, fail. So it was not kept, and `TestBugAnOlderTailThatNothingContradictsGivesTooLowAFloor` is marked as a known bug.
