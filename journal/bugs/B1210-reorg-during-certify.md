# B1210. A reorg during `Certify` stopped finality

**Fixed.** The signers [settle a block](../settled-finality.md) before its certificate is signed, so no reorg can remove it afterwards.

## How it showed

Report `finality/02`. Found by a tester (a model) of finality. After a reorg during the call, every later `Certify` failed: the old block was off the chain, and its rivals were "final already" (N33). A group's `Unwind` did that with no fault.

## Cause

The watcher bound itself by saving the certificate, and the node then judged it a second time.

## Fix

`Certify` has the signers settle the block before it signs. A later `Unwind` past it is refused, so an unanswered submission can always be repeated, or a later block certified. No certificate is destroyed.

## Earlier fixes, all removed

A certificate binds only if it may have left. The watcher checks again after the key has signed, before it saves. If the node then refuses the first submission with `data.unpublished`, the watcher puts its former certificate back.

A node amid a reorg may wait 10 s before it refuses, so the caller's deadline could leave just that submission unanswered. The watcher therefore gives the node 12 s, whatever its context says.

One for which [no connection was made](B1824-refused-connection-binds-the-watcher.md) is put back too. A submission that stays unanswered, as when the node dies, has no safe fix. In one history the submission is lost on its way to the node. In another the node takes it, hands it to one peer that is then cut off, and comes back on a disk from a moment earlier.
The same reorg follows in both, and the watcher and its node then hold the same bytes. So any rule does the same in both:

| It could | But |
|---|---|
| Certify the new branch | In the second history that makes a conflicting pair, which halts every node once the peer is back (P38) |
| Force the old certificate | In the first that publishes, without the operator's word, one for a block that is off the head's chain (P89), and undoes every block that was confirmed since |
| Have the node hold its branch from the check on | Other nodes would still follow the reorg, so finishing the submission later is the same as forcing it |

A tester (a model) that checked its record against every promise later met the same stop after a submission that had succeeded (`u-record/02`). The node lost power 11 ms later and came back empty, just after an `Unwind`.
That showed once in 15 storms, and in two scripted runs of two. The watcher cannot tell whether the certificate had left, so the same argument holds.

Only the operator knows which branch has settled, so the error leaves the choice to them.

## Tests

`TestFinalityGoesOnByItselfAfterAnUnansweredCertificateAndAnUnwind` was seen to fail without the call to `Settle`. `TestAWatcherSignsNoRivalOfACertificateThatMayBePublic` holds the other side.
The step `broken-certify` of `lab/outside/group.py` runs it on real processes.

## Cost

One commit for each certificate.
