# B1168. One bad sector in a large state stopped the node at every start

## How it showed

Report `spec/01`, by a tester (a model). A loop device reported a medium error, and the node exited with 1 in place of repairing itself. That broke P13 and P49.

## Cause

A direct read gets the block layer's own error, such as `ENODATA`. The stores and the exit codes knew only `EIO`.

## Fix

`outage.AsEIO` makes the errors of the block layer, and those of a file system for its own damaged records, match `EIO`. Both stores and the exit codes use it. Any failed batch of reads is tried again singly, through the page cache.

## Tests

`TestABadSectorIsDamageWhateverTheDeviceCallsIt` and `TestEveryFailureOfADiskExitsWith74ButNoneOfASocket`, with injected errors. Seen to fail without the fix.

## Cost

None.
