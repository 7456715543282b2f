# B1962. A watcher destroyed a certificate that the network had

**Fixed.** A certificate is no longer destroyed: the signers [settle its block first](../settled-finality.md). That replaced the fix and the tests below.

## How it showed

Report `t-fixh/03`. Found by a tester (a model) of the finality fixes, on real processes. A wrapper submitted to an embedded node, and by HTTP to one that was down. The certificate was published, but `Last` went back and its file was removed.

## Cause

[One failed dial](B1824-refused-connection-binds-the-watcher.md) stood for every way out.

## Fix

It does so only for a bare `*client.Client`. Package `seal` may not import that, so it compares the name of the type. A marker method would be inherited by a wrapper that embeds the client.
A node's refusal still takes a certificate back through a wrapper. `WatcherNode` says that one which submits twice must not pass on a refusal if the other attempt may have arrived.

## Tests

`TestACertificateBindsTheWatcherUnlessItIsKnownToHaveReachedNobody` was seen to fail without the fix. The tester's case passes.

## Cost

Behind a wrapper, a refused connection binds the watcher, as [an unanswered submission](B1210-reorg-during-certify.md) does.
