# B1855. If the draft of `node.key` was deleted, the key could be saved readable by everyone

## How it showed

Report `t-store/03`. Found by a tester (a model) of the storage and its tools, on real processes. After [B1770](B1770-deleted-draft-of-the-identity.md)'s fault at a certain moment, `node.key` had the mode 644. `3a3940b7` has it too.

## Cause

The draft was created with the mode 600, and then opened again by name. If it had gone by then, that created another.

## Fix

It is written through the first descriptor.

## Tests

`node.TestADraftIsPrivateWheneverItIsDeleted` failed five times of five without the fix, on three cores. The tester's script passes.

## Cost

None.
