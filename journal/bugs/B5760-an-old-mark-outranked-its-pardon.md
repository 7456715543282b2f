# B5760. A block that a repair had pardoned was invalid again once its page of the index was rebuilt

**Fixed.** Pruning keeps a pardon in the logs, after the mark that it withdraws.

## How it showed

A model, as a developer, found it with a unit test, from a tester's lead in [the trials of the rules](../trials-of-the-rules.md). No real node has shown it.
A node would then reject a valid block until the next `tessel db check --repair`.

## Cause

Pruning moved a pardon to a file of kept records, and a damaged page was rebuilt from those files first and the logs second. That order is right only if every older log has been pruned too.
But logs are pruned by their blocks' heights, and one may be put back. So the log with the mark could outlast the log with the pardon.

## Fix

Pruning moves a pardon to the newest log. [B5761](B5761-an-old-deletion-undid-a-later-save.md) has since mended most of the order too. The opposite case is left, since it does no harm: if a pardon outranks a later mark, the block is judged again.

## Test

`blockstore.TestAPardonOutranksTheMarkInAnOlderLogOnceItsOwnIsPruned` failed without the fix.

## Cost

A pardon's 37 bytes are copied each time that its log is pruned. One that an earlier release has already moved stays where it is.
