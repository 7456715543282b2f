# B4441. A revocation without a certificate keeps the branch that the thief chose

**Fixed.** Signers no longer move to a thief's branch, so a revocation finds them on their own.

## How it showed

A reader (a model) looked for siblings of [B4400](B4400-thief-revived-unwound-blocks.md). On real processes, three signers replaced four blocks, a thief signed a heavy child of the old tip, and the signers restarted.
With the runbook's record the confirmed blocks became final, in both runs. With only `--sequencer T+1:KEY` and `--force` the unwound ones did. A record with `--final-height T` and no certificate is refused.

## Cause

Once the thief's block is void, the chain has no block that the journal lacks, so nothing asks for an adoption.

## Fix

It first stayed open, since the journal does not record which blocks an `Unwind` has left, and after a restore the void block's ancestors may be lost ones. [The rule that ended the move](../signers-only-extend.md) ended this too.

## Test

`sequencer.TestARevocationWithoutACertificateGoesOnFromTheSignersOwnBlock`, which has this story among six.
