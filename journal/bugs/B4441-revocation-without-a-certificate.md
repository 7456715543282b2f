# B4441. A revocation without a certificate keeps the branch that the thief chose

**A limit.** Signers that have carried on from a thief's block go back to its parent when a forced record voids it. If they had unwound that parent, they now settle it, and lose the blocks that had replaced it. Certify the block that they vouch for, as [the runbook](../../docs/keys.md#revoke-a-stolen-key) says.

## How it showed

A reader (a model) looked for siblings of [B4400](B4400-thief-revived-unwound-blocks.md). On real processes, three signers replaced four blocks, a thief signed a heavy child of the old tip, and the signers restarted.
With the runbook's record the confirmed blocks became final, in both runs. With only `--sequencer T+1:KEY` and `--force` the unwound ones did. A record with `--final-height T` and no certificate is refused.

## Cause

Once the thief's block is void, the chain has no block that the journal lacks, so nothing asks for an adoption.

## Why it stays

P90 lets a forced record replace confirmed blocks. Nor can the signers simply go back to where they were before the move: after a restore, the void block's ancestors may be confirmed blocks that they have lost.
