# B441. `tessel db unwind` forgot certificates, and ended a halt

## How it showed

Found by a tester of the operator's tools, on real processes.

A node at A30, with A10 final, confirmed a certificate for B20, whose header it lacked. After `db unwind --to 25` it answered from A25, and `certified` had fallen to 10.
A node that had halted on two certificates was live after `db unwind --to 1000`, which removed no block.

## Cause

The command kept only the first run of final headers. It dropped the other runs, a certificate above that run, and the conflicting certificate, whatever the height that it was given.
[B121](B121-lost-certificate.md) meant it to end a halt, but P38 promises that a node stays halted.

## Fix

The command changes nothing that records finality. It refuses a height below the highest that anything on disk shows to be final (`highestFinal`).

## Tests

`TestAnUnwindKeepsACertificateWhoseBlockIsNotHeld` and `TestAnUnwindDoesNotEndAHalt`. The tester's script failed before the fix, and passes.

## Cost

A halt on conflicting certificates, or a certificate that was signed by mistake, now needs an empty data directory. A block that was wrongly judged invalid needs `db check --repair`, which `doctor` now advises. If it is final, see the review.
A node that has lost final blocks cannot be told to answer without them.

## Review

A tester who did not write the fix ran the first case again on real processes, and it passed. Random sequences of starts, kills, checkpoints, damage and `db` commands, 284 in all, met no unwind below a certificate. No existing test was changed.

`db check --repair` did not end a halt, in 3 runs of 3. An embedder's rule failed once on a block that was then certified. After the repair the node found the block valid and went past it, but the halt had been saved, and stood.
