# B340. A resumed snapshot passes an invalid final block that lies beyond a gap

**Open.** A node with a `--checkpoint` that resumes a repair of its state can go live above a final block that it has marked invalid, where it should halt, if it also lacks a block below that one. Finishing a repair before the `Rule` is changed avoids the known case.

## How it showed

In a review of [B321](B321-snapshot-over-an-invalid-block.md), the power was cut while a node copied its damaged state at block 60. It lost block 52, and was started with a checkpoint at block 10 and a new `Rule`. It marked the final block 53 as breaking that, and went live with block 60 as its base. Six or seven of about 53 cuts end so.

## Cause

`invalidAhead` in `recovery/search.go` looks only at the first final block that is not whole and valid. By reading, a gap or a mark at or below the checkpoint hides a later mark too.

## Fix

None is in the code. A trial read every final entry above both `Applied` and the checkpoint, and halted at the first mark. This bug's test and those of B320 to B323 passed with it. No others were run, and its cost on a long chain was not measured.

## Tests

`stages.TestBugASalvageThatIsResumedDoesNotPassAnInvalidBlockBeyondAGap` shows it.

## Cost

None, since nothing has changed.
