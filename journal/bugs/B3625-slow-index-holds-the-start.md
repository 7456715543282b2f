# B3625. A `--snapshot` server that was slow with the file's index held up the start

**Fixed.** After 10 s the node does without the rest of the index.

## How it showed

Its author had noted the risk before any release, and a tester (a model) showed it with a server that sent one entry at a time. The node meets no peer until it has opened the file, so it could not [ask them beside it](../../docs/moving-a-chain.md#starting-a-node-from-a-file).

## Cause

Opening a file read its whole index, which grows with the state.

## Fix

A chunk with no entry is found by reading on from the last one that has one, as for a huge index. So a part of the index is enough, and only a resumed download may read more of the file again.
The start still waits for the file's head and tail, which are under a kilobyte, since a wrong file must be refused before anything is written.

## Tests

`TestAnIndexThatComesSlowlyIsDoneWithout` fails without the fix.
