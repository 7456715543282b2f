# B1550. After one run with the wrong finality key, a watcher refused to work with the right one

## How it showed

Report `t-verify/08`. Found by a tester (a model) of the clients, on real processes. The watcher called its directory damaged.

## Cause

The node's refusal of a wrong signature did not say that nothing was published, so the watcher kept that certificate.

## Fix

That refusal has `unpublished` too.

## Tests

`TestACertificateThatIsRefusedForItsKeyDoesNotBindTheWatcher`, which was seen to fail without the fix.

## Cost

None.
