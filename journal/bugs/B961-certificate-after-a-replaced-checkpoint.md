# B961. A certificate that comes after its checkpoint was replaced does not back the blocks

## How it showed

Found by a tester who reviewed [B960](B960-wrong-chain-served-after-a-skip.md), on real processes, in 5 runs of 5. A node had a certificate for block 10, and applied blocks under a right checkpoint at 50. It was started without the flag, and then got the certificate for block 50, or for 40.
Later it skipped ahead beside a peer that had no older headers. It refused blocks 11 to 50 with `-32004`, though it held them, and the certificate covered them all, or those up to 40 (P17, P43).

It served up to the certificate if that came before the flag was left out, or was for block 55. So did the version before the fix of B960.

## Cause

`Progress.Unbacked` only grows. A span stops counting once the run ends above it, but a certificate at or below the run's end does not move that. `noteCertified` records one only for the present checkpoint.

## Fix

A certificate that has agreed with a run takes the heights of that run, up to its own, out of `Unbacked`. Hashes link those to it. This holds before a skip and after one.
The heights above it stay unbacked, as do those of every other run. A certificate for a height in a gap changes nothing. The blocks are served once the change is saved.

A kill just after an old certificate has been compared may lose that change. The blocks are then refused until it comes again, or the skipped headers do.
[B986](B986-checkpoint-at-a-certified-block.md) was another way to the same refusal.

## Tests

`TestACertificateForTheBlocksOfAFormerCheckpointBacksThem` is the marked test, renamed and without its mark. `TestALateCertificateBacksNoBlockAboveItself` has a wrong checkpoint, and a certificate below the fork that comes before the skip or after it. Both fail without the fix.
`TestACertificateForARivalBacksNoBlockOfAFormerCheckpoint` guards against backing too much.

On real processes, in one run each, the tester's node served blocks 1 to 50 with the certificate for 50, and 1 to 40 with that for 40. Without the fix it served 1 to 10. `wrong-then-skip` still passes.

## Cost

One commit for each certificate that backs more.

## Review

A tester who did not write the fix ran it on real processes, once for each case, and found no fault in it. The first case served blocks 1 to 40 with the certificate for 40.

Four nodes, two of them archives, had applied a branch that forks above block 30, under a wrong checkpoint at 50, and then skipped. They were given certificates below the fork, before the skip or after it, in the gap and above it.
Every height was asked for after each. None served a block or header of that branch. A certificate for a rival halted each, and the halt outlasted a start without the flag and one with another checkpoint.

In all four, a kill just after the certificate for 30 lost its effect, as is said above. That submission had not been confirmed: one for a height below a skip is answered with "lacks the headers to compare them", even if it was compared.
The two tests that are said to fail without the fix do. What the nodes offer to peers was not checked, and no power was cut.
