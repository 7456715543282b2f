# B941. A pruned node that skips ahead gives up its slice of history

**Open.** It stops serving the old blocks that it holds for the others, and its older headers. No answer is wrong.

## How it showed

Found by a tester, on real processes, in 2 runs of 2 (the outside check's `slice-after-skip`). A node with `--history 10` had replayed from genesis, and served block 50 from its slice.
It came back with a `--checkpoint`, and skipped ahead beside a peer whose headers began there. `getBlock` and `getHeader` for block 50 then failed with -32004.
In random trials they still did after a peer with every block had come. Beside a peer that had the headers between, the node kept its slice.

A node that skips is to keep its saved blocks (P43), and every pruned node its slice (P17).

## Cause

Once `--history` no longer reaches below the checkpoint, `History.Prune` raises the node's start above the earlier runs, since no skipped block would be kept. That overlooks the slice.
By reading, with the default history this takes a day in which no peer supplies those headers. Since [B870](B870-certificates-lost-between-checkpoints.md#a-kill-and-a-skip) it keeps those runs, but only to compare certificates with.

## Fix

None has been tried. The node could keep its start, and give up only the gap.

## Tests

`TestBugASkipGivesUpTheSlice` is expected to fail. `TestASkipKeepsTheSliceWhileHistoryReachesBelowTheCheckpoint` is its control.

## Cost

None.
