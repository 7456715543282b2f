# B3621. An archive that loaded its state file from a URL or a pipe could begin at the tip, and lack the blocks before it

**Fixed.** An archive waits for its file, and asks no peer beside it.

## How it showed

A tester (a model) found it before any release. An archive of a chain that had moved at block 100 got the first state file from a server that paused for 15 s. It went live with its base at 115, and no warning.
The 10 s of patience are counted over the whole download, so any large file would have done that. [The manual](../../docs/moving-a-chain.md) gives this as the way to a node that has checked every block.

## Cause

Peers were asked beside a slow file. Their parts are of their finalized block, so that became the base, and a new node keeps no block up to its base.

## Fix

`ShareSeed` does nothing for a node with `--history all`.

## Tests

`TestAnArchiveChecksEveryBlockFromItsStateFileHoweverSlowlyThatComes` fails without the fix.
