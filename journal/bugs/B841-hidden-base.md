# B841. A hidden base took the head back to block 0, or left a ruled-out one showing

## How it showed

Found by a tester of the fix of B503, on real processes, against P8, P29 and P36. All blocks were valid and all disks sound. A node was live above a base whose payload it lacked, when a certificate ruled out its blocks. It went on showing them, and after a restart its head and finalized block were 0.
They also fell to 0 after a skip to such a base, and when the checkpoint that had vouched for one was lowered or left out.

## Cause

[B503](B503-invalid-payload-up-to-the-base.md) hid a base until its payload had passed. The node repeated its last picture in its place, however dead, or showed block 0 if it had none. Nothing saved said what had been shown.

## Fix

Nothing is hidden any more. A base is reported like any other head, so what is shown depends on neither the checkpoint nor the payload. The node only refuses queries while its head is a base that has neither passed nor been vouched for. A snapshot still waits for the payload, and never ends at a block that it has found invalid.

## Tests

`stages.TestAnUnreadBaseIsTheHeadAgainIfItsSuccessorsAreRuledOut`, `TestNoChangeOfCheckpointTakesBackAnUnreadBase` and `TestASkipToAnUnreadBaseIsNotTakenBack` fail without the fix.

Two tests that came with the hiding were changed. `TestABaseThatWasTheCheckpointIsJudgedUnderALowerOne` had required the head to fall to 0. It now requires it to stay, and the node never to be live. `TestAWithheldBaseDoesNotHoldUpItsSuccessorsAndIsStillJudged` no longer forbids listeners to hear of the base.

## Cost

B503 is partly open again: the status can name a base that later turns out to be invalid.

## Review

A tester who did not write the fix reran the three cases on real processes, at least twice each. The head and the finalized block stayed at the base through kills, and with the checkpoint raised, lowered or left out. Each node was live once it got the block that it lacked.
The program from before the fix failed all three, and so do the three tests. A ruled-out block is no longer served by its height. It still is by its hash while it is above the finalized block, as on a node with no base.

`TestAWithheldBaseDoesNotHoldUpItsSuccessorsAndIsStillJudged` is weaker by the check of the listeners. That is the open part of B503, whose marked test checks only the head.

Serving such a block by its hash is not a bug. P29 says for how long a removed block must be served, and no promise asks that it be refused after that. It has passed every check, and a subscriber to `heads` may hear of its removal only once finality has ruled it out.
