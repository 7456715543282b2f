# B3700. A former leader's node stayed the publisher, and sent 16 blocks again at its next election

**Fixed.** A publisher also resigns when the chain goes on without it.

Kind: behind. Promise: 5: P42.

## How it showed

A tester (a model) froze and cut off leaders on nine real processes. Whenever a member that had once been frozen was elected, all nodes were over 2 s late for its first blocks, and caught up over 7 s. The worst pair took 2.84 s, against a limit of 2.5.

## Cause

A publisher drops its parents, and resigned only on a chunk from another. A standby is handed each block before it could pull one, and a node that does not follow is never a root. So after a freeze or a handover, none need ever come.
That node relayed nothing, and could not tell which blocks had left the last leader. Its next election put all 16 in front of the first new one.

## Fix

It resigns once the tip is above all that it has published, has segments, and half a second has passed without one of its own. The same run then gave 1.09 s.

## Tests

`relay.TestAFormerLeadersNodeSubscribesAgainThoughItsSignerHandsItEveryBlock` failed before.

## Cost

A lone signer whose node is handed a block whole, though that has segments, may choose its roots anew.
