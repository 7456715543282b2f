# B1210. A reorg during `Certify` stopped finality

**Partly open.** If a certificate's submission goes unanswered, and a reorg removes its block before it is repeated, finality stands still until the operator forces that certificate, as the error advises.

## How it showed

Report `finality/02`. Found by a tester (a model) of finality. After a reorg during the call, every later `Certify` failed: the old block was off the chain, and its rivals were "final already" (N33). A group's `Unwind` did that with no fault.

## Cause

The watcher bound itself by saving the certificate, and the node then judged it a second time.

## Fix

A certificate binds only if it may have left. The watcher checks again after the key has signed, before it saves. If the node then refuses the first submission with `data.unpublished`, the watcher puts its former certificate back.

Two other ways were considered for the unanswered case, and are unsafe. Dropping the certificate could give a pair that halts every node, since the node may have published it before it died.
Forcing it by itself would undo confirmed blocks unasked, and would halt the network if a second watcher has certified the rival meanwhile. A fix would need the node to hold its branch from the check on, also across a crash and against a group's `Unwind`.

## Tests

`TestAReorgDuringCertifyDoesNotStopFinality`. `TestAWatcherSignsNoRivalOfACertificateThatMayBePublic` holds the other side. `TestFinalityGoesOnByItselfAfterAnUnansweredCertificateAndAReorg` is expected to fail.

## Cost

One more call to the node for each certificate.
