# B4441. A revocation without a certificate keeps the branch that the thief chose

**Open.** If a thief of the sequencer's key builds on blocks that the signers had unwound, and they then restart, a forced revocation that has no certificate keeps those blocks and loses the ones that had replaced them. Follow [the runbook](../../docs/keys.md#revoke-a-stolen-key), whose record has one.

Kind: data. Promise: P90.

## How it showed

A reader (a model) looked for siblings of [B4400](B4400-thief-revived-unwound-blocks.md). On real processes, three signers replaced four blocks, a thief signed a heavy child of the old tip, and the signers restarted.
With the runbook's record the confirmed blocks became final, in both runs. With only `--sequencer T+1:KEY` and `--force` the unwound ones did. A record with `--final-height T` and no certificate is refused.

## Cause

Once the thief's block is void, the chain has no block that the journal lacks, so nothing asks for an adoption.

## Why it stays

P90 lets a forced record replace confirmed blocks, but here the thief chooses which, and the operator is not told. The signers cannot simply go back to where they were before the move: after a restore, the void block's ancestors may be confirmed blocks that they have lost.
The journal does not record which blocks an `Unwind` left, only that it moved. Refusing all that it may have left would stop finality after any two ordinary unwinds.

## Test

`sequencer.TestARevocationWithoutACertificateSettlesNoUnwoundBlock`.
