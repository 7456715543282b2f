# B5407. A damaged copy of the rules record went unreported

**Fixed.** The node and every tool name the file, and write it again from the other copy.

## How it showed

Two models, as testers, found it on real processes (`tools/06` and `keys/14`). With `blocks.rules0` deleted, emptied or flipped, `tessel db check` said that nothing was damaged, and the node logged nothing.

## Cause

Whoever read the copies passed over one that did not verify.

## Fix

Once a directory is open, and has had a record under the genesis file's rules keys, each copy must verify. One that does not counts as damage to the store. One that holds another sound record may be from a power cut, and does not.

## Test

`offline.TestACheckFindsADamagedCopyOfTheRulesRecordAndARepairMendsIt` failed without it. The script of `tools/06` passes.

## Cost

A start verifies the record's signatures twice more.
