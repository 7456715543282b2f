# B743. `db import` called a valid file invalid when the node was waiting for a state

## How it showed

Found by a tester of the operator's tools, on real processes, against P12 and P19.

An import of the whole chain into a pruned node without its state, or into one that had only been started with a checkpoint, failed with "it is invalid, or forks from this node's".

## Cause

Such a node is to fetch its state from peers, which a tool has not. The import blamed the file for any shortfall that it did not recognise.

## Fix

The import says what the node is waiting for, and to start it or to import into an empty directory. An export says the same.
It still does not replay the chain into such a directory, which no document promises. So the tester's script, which wanted that, still fails, with the new message.

## Tests

`offline.TestAnImportDoesNotBlameItsFileIfTheNodeAwaitsAState`.

## Cost

None.

## Review

A tester who did not write the fix still had a valid file called invalid, on real processes, after one loss. `blocks/` was deleted or older, and the file ended below the state's final block. The node then waits with a state that is ahead of its blocks, which the import does not recognise either.
An export then says that there are no blocks "from 41 to 0". A file of the whole chain is imported. The file should be blamed only for a verdict or a fork that has been shown.

See [B853](B853-tools-and-a-missing-state.md) for the fix. The tester ran the cases again with it, and they passed.
