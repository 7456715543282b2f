# B950. `tessel db check` calls a new node damaged while its checkpoint's header has yet to come

## How it showed

Found by a tester, on real processes: twice in random trials of the operator's tools, and then with a first peer whose headers began just above the checkpoint.
A new node was stopped when it had every header from its certificate down to the checkpoint's child. `db check` exited with 1, and listed the checkpoint as damaged or missing (P16). With a checkpoint whose header that peer had, it passed.
After `--repair` the node went live.

## Cause

The checkpoint's own header is fetched last. The check excuses its absence only while the first run is that one height, and linking a certificate makes the run longer.

## Fix

While nothing is applied, the check begins above a checkpoint whose header is not there.

## Tests

`offline.TestCheckDoesNotCallACheckpointDamagedWhoseHeaderHasYetToCome` failed before. `TestACheckpointWhoseHeaderComesAfterThoseAboveItIsNotDamage` also holds that the loss of the next header is still found. The real case passes (one run).

## Cost

None.

## Review

By a tester who did not write the fix. Nothing broke. Both tests fail without it, and the only change to an existing test is that its mark is gone.

On real processes, once each, with a sole peer whose headers began just above the checkpoint, `db check` passed: on a new node; after another start with no checkpoint, and with a higher one; and on two nodes that already had a state, one of them pruned.
With 40 bits flipped in such a new node's log, it exited with 1 and listed the damage.

Only read: while nothing is applied, the check cannot tell a checkpoint's header that is lost from one that has yet to come. It then rests on the store to count the fault.
