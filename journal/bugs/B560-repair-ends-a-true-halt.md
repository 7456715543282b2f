# B560. A repair ends a true halt if the node then fetches its state beyond the invalid block

## How it showed

Found by a tester of the fix of B551, on real processes, against P38 and P1.

An embedder had a checkpoint at 5 and a history of 50 blocks. Its rule refused block 11, and a certificate for 13 halted it. The chain went on to 260. Its state was deleted or damaged, and `db check --repair` said that it would judge the block again.
It fetched the state at 250, was live at 260, and answered, also after a restart. The rule still refused block 11.

With the state deleted that happened in 9 runs of 10. In the other it read block 11 after all, and halted again.
It stayed halted without the repair, and halted again if it had no checkpoint or its state was sound. With the default history it took the same state, but then read block 11 as part of its gap, and halted.

## Cause

`Repair` keeps only the verdicts that a damaged state has reached, and this one had stopped at 10. It withdraws the others and the halt, since the block will be judged as it is applied.
But a node with a checkpoint and no state takes a snapshot above it. A block in the gap is [judged](B503-invalid-payload-up-to-the-base.md) only if it is within the history, and by reading never for its state root.

## Fix

A repair keeps every verdict, and the halt, if the node has a checkpoint and its state is damaged, missing or being fetched.

## Tests

`stages.TestARepairDoesNotEndATrueHaltOfANodeThatWillFetchItsState`. The tester's case passes on real processes.

## Cost

Such a node that has halted on a wrong verdict needs an empty directory, or a start with another rule.

## Review

A tester who did not write the fix ran the first case on real processes, and twice with the checkpoint given only after the repair. Each held.
