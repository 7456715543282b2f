# B503. A final block with an invalid payload, up to the base, did not halt the node

**Partly open.** A node that fetches its state at a final block does not read that block's payload unless it needs it. If the sequencer signed an invalid block and finality named it, the node can take it as its head, and does not halt. Nor can it check the header of its checkpoint against a parent that it lacks. A node without a `--checkpoint` checks every block.

## How it showed

Found by a tester of the fixes of B410 and B412, on real processes, against P38 and P1. An archive filled its gap with an invalid block above its checkpoint, and stayed live. And a new node took the state at a certified block whose body miscounted its writes, and answered with that as its head.

## Cause

Payloads that fill a gap were checked only for a client. A snapshot reads only those that it is rolled forward with, which is none if every chunk is of one block.

## Fix

The repairer applies every rule that needs no state to a block above the checkpoint and up to the base, before it takes it out of the gaps. If one fails, the node halts. The bytes have by then been matched with the final header's hashes, so damage cannot cause that. The block stays in the gap: a start under other terms is live until it has read it again, and then halts unless the new checkpoint vouches for it. If it no longer keeps that height, it never reads it.

The base of a new node is not fixed. It would have to wait for that payload, which a peer that has itself begun there does not have, or take its first chunks only above a block whose successors it can fetch. Neither has been tried.

## Tests

`stages.TestAnInvalidBlockThatFillsAGapAboveTheCheckpointHalts` fails without the fix. `TestABaseThatBreaksARuleDoesNotBecomeTheHead` is expected to fail.

## Cost

Each such block is parsed, and given to the embedder's rule, once more.

## Review

A tester who did not write the fix showed on real processes that an archive halts on a block in its gap that miscounts its writes or writes a key twice, also if that is the base. It stayed halted after a restart, after `db check --repair`, with `blocks/` deleted, and with a checkpoint that was raised but still below the block. With one above the block it was live. The first test fails with the check taken out, and the second fails as expected.

The halt leaves no mark on the block. Started with both a checkpoint below it and a `--history` that no longer keeps it, the node dropped the gap and stayed live, in 3 runs of 3.
By reading only: `tessel db import` fills a gap without the embedder's rule, and the node does not then halt on those blocks.

[B582](B582-halt-pruned-with-its-gap.md) saves the verdict, so a start now halts at once, whether or not it keeps the block.
