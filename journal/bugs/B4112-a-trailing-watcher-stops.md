# B4112. `finalize --trail` stopped for good because its client had yet to see a reorg

**Fixed.** With `--trail` a mismatch certifies nothing, is logged, and is looked at again.

## How it showed

A tester (a model) found it by reading, and then showed it, before any release. The provider's follower was down during an unwind of more blocks than the trail. The watcher exited with 78, after which systemd does not start it again.

## Cause

A block that merely trails a follower's head was treated as one that a parent chain has settled.

## Test

"has a watcher that trails wait for a client that has yet to see a reorg", in `e2e/evm/signer.test.js`. It fails without the fix.
