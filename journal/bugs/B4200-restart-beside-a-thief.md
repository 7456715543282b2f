# B4200. Signers that restarted beside a thief settled the thief's blocks in place of their own

**Fixed.** They settle no block that their journal has not signed, nor any later one, until an operator adopts it. So a rules record can still undo the theft.

## How it showed

Two testers (models) saw it on real processes, in [the trials of stolen keys](../second-trial-of-stolen-keys.md). After a majority or a lone signer had restarted, the signers took the thief's heavier branch for their own.
A watcher then made it final, and no record undoes that. A third tester wrote the test, in which the signers settle a thief's rival of a block that they had confirmed.

## Cause

Restarted signers may be on old disks, so they carry on from blocks that their journal lacks. A thief's blocks look the same. `Settle` then took any block of the chain.

## Fix

See [adopting-blocks.md](../adopting-blocks.md). They still carry on, so what they confirm on top of a thief's block is given up by the record that revokes the key.

## Tests

`TestRestartedSignersSettleNoThiefsRivalOfTheirConfirmedBlock` failed until then, and now also asks for the signers' own descendants.
`TestAWatcherCertifiesNoBlockThatRestartedSignersHaveFoundUntilItIsAdopted` runs the theft and the runbook on real processes, with a watcher that is never stopped.
