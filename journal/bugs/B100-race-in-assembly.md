# B100. A job that assembled a block read what the relay was writing

## How it showed

Found by a test that failed now and then under `-race`.

`sequencer.TestABlockThatAFullDiskLostIsHandedOverAgain` failed now and then under `-race`.

## Cause

The job read the attempt's header on a worker. If the same block was submitted or saved meanwhile, the policy set that field again. Both headers have one hash, so no wrong block came of it.

## Fix

The job is given the header when it starts.

## Tests

`relay.TestABlockMayBeSubmittedWhileItIsBeingAssembled` fails without the fix, under `-race` only. **The relay's test world was altered:** it now runs each job on a goroutine of its own, so that
the detector sees any such sharing. A job still ends at the same simulated time. The first case was run again 40 times under `-race`, and passed.

## Cost

None.

## Review

Someone who did not write the fix read the relay's two jobs. The other reads a manifest that is set only once, and a copy of the chunks. The test fails under `-race` with the fix undone.

The altered world is sound, and no less strict: each job's result is still used at the same simulated time, and no check was changed. Only a job that shares what the policy writes could now behave differently, which is what it is meant to find.
