# B412. A block that filled a gap was served though it broke a rule

## How it showed

Found by a tester of the core, by reading, and then shown in simulation. An archive skipped past a final block that breaks its rule, fetched it later, and gave it to clients, against P1.

## Cause

The rules are applied to blocks on their way to the state. Those that fill a gap are below the base, and were checked only against their final headers.

## Fix

A block at or below the base is checked against every rule that needs no state whenever it, or its diff, is read for a client. If it fails, the error is `-32004`, with the reason. The node does not halt: it judges the chain from its base up, as does a node that never fetches those blocks. Their state roots cannot be checked.

## Tests

`stages.TestABlockThatFillsAGapIsNotServedIfItBreaksARule` fails without the fix.

## Cost

Such a read also parses the block and runs the embedder's rule, and a subscription to `changes` reads the body as well as the diff.
