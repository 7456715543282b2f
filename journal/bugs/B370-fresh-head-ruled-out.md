# B370. A damaged node keeps refusing if finality rules out its fresh head while it hears its peers out

## How it showed

Found by the reviewer of the fix of [B351](B351-late-block-during-the-hearing.md), in the stages' harness, with a `MaxHeadAge` of 3 s. A minute after the certificate the node still waited for "a block signed since this node started". A sound node that is given the same blocks is live.

## Cause

`floor.fresh` excuses the age only of a head that is at least as good, even when it has itself been ruled out.

## Fix

A fresh head that is ruled out no longer bounds the heads that it excuses.

## Tests

`stages.TestBugAFreshHeadThatFinalityRulesOutStillEndsTheStartOfADamagedNode` fails without the fix.

## Cost

None.

## Review

A tester who did not write the fix read it, and found no fault: the head that it excuses must still have been signed since the start. It was not run on real processes.

A second tester ran the case once on real processes: a node that had lost its blocks and their tail, a head age of 3 s, and a certificate for the lighter block 6 s into the hearing. It went live when the hearing ended. No build without the fix was tried.
