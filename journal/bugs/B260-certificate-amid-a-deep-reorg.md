# B260. A certificate that came amid a reorg of the trunk could make a losing block final

## How it showed

Found by a reviewer of the fix of B110.

In a review of [B110](B110-head-stops-without-finality.md), with 20 headers in memory. At the default it takes a stall of finality of over 65,536 blocks, a reorg that forks that far down, and a certificate for the old chain while that is carried out.

- If the rival was short and heavy, and the certificate came during the recovery that ends the reorg, the node reported the rival's tip as finalized and answered at it.
- If it came during validation, the node deleted the rival's blocks under that job, and reported its sound disk as damaged. Had the job read them already, the state would have left a block that was reported as final.

## Cause

Both jobs can take minutes, and both went by finality as it was when they began. The tree learns that a chain has lost from the header just above a run of final ones. Recovery brought it a chain that ended inside the run.

## Fix

Recovery searches again, once the new finality is saved, if a run has come to hold the height of the state's block. A validation is cancelled once finality passes its fork, and while it lasts the finalized block stays at or below that fork.

## Tests

`TestACertificateAtAnyStepOfADeepReorgIsObeyed` and `TestACertificateAmidTheValidationOfARivalEndsIt` are the first cases. Both failed, and now pass. Neither was tried on real processes.

## Cost

One more search in that case. No format has changed.

## Review

Someone who did not write the fix put certificates between the single steps of a deep reorg, at random. The cancelling of a validation held. The second search missed a case, which is [B300](B300-losing-block-inside-a-run.md).
