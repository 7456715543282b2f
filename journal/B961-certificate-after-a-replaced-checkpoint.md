# B961. A certificate that comes after its checkpoint was replaced does not back the blocks

**Open.** The blocks stay on disk, and are served once the skipped headers have come.

## How it showed

Found by a tester who reviewed [B960](B960-wrong-chain-served-after-a-skip.md), on real processes, in 5 runs of 5. A node had a certificate for block 10, and applied blocks under a right checkpoint at 50. It was started without the flag, and then got the certificate for block 50, or for 40.
Later it skipped ahead beside a peer that had no older headers. It refused blocks 11 to 50 with `-32004`, though it held them, and the certificate covered them all, or those up to 40 (P17, P43).

It served up to the certificate if that came before the flag was left out, or was for block 55. So did the version before the fix of B960.

## Cause

`Progress.Unbacked` only grows. A span stops counting once the run ends above it, but a certificate at or below the run's end does not move that. `noteCertified` records one only for the present checkpoint.

## Fix

None has been tried. A certificate that agrees with a run could take the heights of that run, up to its own, out of `Unbacked`.

## Tests

`TestBugACertificateForTheBlocksOfAFormerCheckpointDoesNotBackThem` is expected to fail. `TestTheBlocksOfACheckpointThatWasCertifiedAreServedAfterASkip` is its control.

## Cost

None.
