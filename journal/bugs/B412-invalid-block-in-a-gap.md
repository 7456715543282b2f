# B412. A block that filled a gap was served though it broke a rule

## How it showed

Found by a tester of the core, by reading, and then shown in simulation. An archive skipped past a final block that breaks its rule, fetched it later, and gave it to clients, against P1.

## Cause

The rules are applied to blocks on their way to the state. Those that fill a gap are below the base, and were checked only against their final headers.

## Fix

A block at or below the base is checked against every rule that needs neither the state nor its parent whenever it, or its diff, is read for a client. If it fails, the error is `-32004`, with the reason. The node does not halt: it judges the chain from its base up, as does a node that never fetches those blocks. Their state roots cannot be checked.

## Tests

`stages.TestABlockThatFillsAGapIsNotServedIfItBreaksARule` fails without the fix.

## Cost

Such a read also parses the block and runs the embedder's rule, and a subscription to `changes` reads the body as well as the diff.

## Review

A tester who did not write the fix showed on real processes that an archive served a block with a wrong body from its gap before the fix. With it, `tessel_getBlock` and `changes` refuse that block, and one that writes a key twice. `tessel_getHeader` still serves their headers.

The fix is not complete:

- A block in the gap that added no weight was still served in 4 runs of 4, also by `changes` in the one that tried it, since nothing compares it with its parent.
- An archive that held an invalid final block above its checkpoint logged nothing, accepted a certificate for that very block, and stayed live, in 4 runs of 4. P38 asks for a halt, and a node that had not skipped did halt.

[B502](B502-header-in-a-gap.md) and [B503](B503-invalid-payload-up-to-the-base.md) take these up. The node now halts on such a block above its checkpoint.
