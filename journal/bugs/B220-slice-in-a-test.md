# B220. A test of resuming failed in one run of 256

## How it showed

Found by a test that failed once.

`TestASubscriptionResumesAfterTheFirstBlockThatIsCanonicalAndRetained` failed once: `tessel_getBlock` gave a block that the test expected to be pruned.

## Cause

A pruned node also keeps a slice of old history, chosen by its random id. One slice in 256 holds the first blocks. The node was right.

## Fix

The test was altered to give its node another slice. Its checks are as they were.

## Tests

With every id given the first slice, it failed before the change and passes after it.

## Cost

None.

## Review

Someone who did not write the change read it. The old test was wrong for one id in 256, and the new one drops no check.
