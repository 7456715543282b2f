# B502. A block in a gap was served though its header broke a rule

## How it showed

Found by a tester of the fix of B412, on real processes. An archive filled a gap with a block that added no weight, and served it, against P1.

## Cause

The check before serving left out the parent. Headers are judged only from the checkpoint up.

## Fix

A header below the base is checked against its parent whenever it, its block or its diff is read for a client, and is refused with `-32004` if it fails. If the node lacks the parent, only the header's limits are checked. `tessel_getHeader` reads no payload, so it still serves a sound header whose payload is invalid.

## Tests

`stages.TestABlockThatFillsAGapIsNotServedIfItAddsNoWeight` fails without the fix.

## Cost

Such a read also reads the parent's header.

## Review

A tester who did not write the fix showed on real processes that an archive now refuses the block and its header, and no other height, and that it refuses nothing of a valid chain. The test fails with the check taken out.

Such a block was still served in two cases, in 2 runs of 2 each: if it is both the checkpoint and the base, though the node has its parent; and if no peer has its parent.

[B583](B583-header-at-the-edge-of-a-gap.md) takes up both.
