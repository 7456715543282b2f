# B5301. After a revocation a node still gave the thief's values and headers

**Fixed.** With a hung disk it went on calling the values fresh, and any node served the void headers by hash.

## How it showed

A model, as a tester, found it on real processes, twice. In `keys/12` a node whose disk was frozen answered the thief's value as fresh 25 s after its peer had the revocation. In `keys/05`, `tessel_getHeader` by hash gave 77 to 88 of 100 void headers.

## Cause

The keys changed at an event: after the peers had answered and the record was saved. And the view's list of removed blocks outlasts the stages, and was never judged again.

## Fix

The stages hear of a record as soon as it is verified (`Stages.Expect`). From then on the node refuses if that record changes a key at or below the head, or if its certificate rules the head out. The view checks each unfinal header and block that it hands out against the same keys. The feed still reads void blocks, since it must undo them for subscribers.

## Tests

`stages.TestANodeWhoseDiskHangsGivesNothingOfARevokedKey` and `stages.TestTheHeadersThatARevocationRemovesAreNotServedByHash`. Both failed before, and both scripts pass.

## Cost

On a chain with a record, reading an unfinal header that is only on disk costs one check of a signature. A header in memory remembers its check.
