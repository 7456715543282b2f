# B5006. A watcher with an old `Dir` stopped at a node that had begun from a later checkpoint

**Fixed.** It goes on from the node's certificate, if its own key has signed that. This is K10.

## How it showed

A model, as a tester, noted it in [the trial of finality](../trial-of-finality.md). The watcher's last block was older than its node's headers, so the node refused every block.

## Cause

A node must not take a `previous` block on trust ([B1573](B1573-old-previous-taken-on-trust.md)), since its checkpoint may be on a dead branch.

## Fix

If the node refuses, and `Last` is below its base, the watcher raises `Last` to a higher certificate of its own key that the node has. Any conflict with the old block then exists already, and a descendant adds none.
The first try had the node make that exception. That would have weakened what `tessel_checkCertifiable` promises, and an older test holds that.

## Test

`node.TestAWatcherWithAnOldDirGoesOnAtANodeThatBeganFromALaterCheckpoint`.
