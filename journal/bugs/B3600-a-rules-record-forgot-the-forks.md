# B3600. A rules record made a node forget what its subscribers had yet to undo

**Fixed.** The stages that a record makes again take over the forks that the former ones kept.

## How it showed

A model that tested the feed found it by reading, before any release. A subscriber had followed a stolen key's blocks, and one record revoked that key. A second changed the finality key.
Once finality had passed the fork, the subscriber got `-32004` in place of its undos, within the five minutes that are promised. It got no wrong event.

## Cause

The list of forks was the applier's, and a record that makes the node judge its blocks again makes a new applier.

## Test

`TestASubscriberGetsItsUndosAfterASecondRecordAndFinalityAboveTheFork`, with finality passing the fork before, by and after the record. All three fail without the fix.
