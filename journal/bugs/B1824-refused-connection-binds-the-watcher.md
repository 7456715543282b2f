# B1824. A certificate whose connection was refused bound the watcher

**Fixed.** A certificate is no longer destroyed: the signers [settle its block first](../settled-finality.md). That replaced the fix and the tests below.

## How it showed

Report `t4-group/05`. Found by a tester (a model) of the group's runbooks, on real processes. The node stopped while the watcher saved a certificate, and a reorg then removed the block. Finality stood still, though `Certify` promises to destroy a certificate that has reached nobody.

## Cause

Only [a node's refusal](B1210-reorg-during-certify.md) took a certificate back.

## Fix

The watcher traces the submission, and also takes the certificate back if a connection was sought and none was made, [by a bare client](B1962-published-certificate-is-destroyed.md).
To go by the error was rejected: a wrapper that tries again would return a refused connection after an attempt that had arrived.

## Tests

`TestACertificateBindsTheWatcherUnlessItIsKnownToHaveReachedNobody` was seen to fail without the fix. The tester's case passes.

## Cost

None.
