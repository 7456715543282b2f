# B340. A resumed snapshot passed an invalid final block that lay beyond a gap

## How it showed

Found by a reviewer of the fix of B321.

In a review of [B321](B321-snapshot-over-an-invalid-block.md), the power was cut while a node copied its damaged state at block 60. It lost block 52, and was started with a checkpoint at block 10 and a new `Rule`. It marked the final block 53 as breaking that, and went live with block 60 as its base. Six or seven of about 53 cuts ended so.

## Cause

`firstInvalid` in `recovery/search.go` looked only at the first final block that is not whole and valid. By reading, a gap or a mark at or below the checkpoint hid a later mark too.

## Fix

It now looks for a mark at every final height above both the checkpoint and the last applied block, and the node halts at the first. Only the index is read for that (`Store.Marked`), since there may be millions of headers.

## Tests

`stages.TestASalvageThatIsResumedDoesNotPassAnInvalidBlockBeyondAGap` is the first case. It failed, and passes.

## Cost

A start with an unfinished snapshot reads the index from the checkpoint up: at most about 500 MB for 9 million blocks. That was calculated, and not timed.

## Review

Someone who did not write the fix read it, and saw its test fail with `firstInvalid` switched off. With block 11 or 51 lost instead, and a second start, it held at every cut.
With block 54 lost, or none, the second start passed the invalid block: see [B350](B350-halt-forgotten-beside-a-damaged-state.md), which is older than this fix.
