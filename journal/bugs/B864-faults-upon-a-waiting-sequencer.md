# B864. The outside check's `sequencer-crash` mostly killed a sequencer that was waiting

## How it showed

Found by the review of [B722](B722-signing-on-an-isolated-node.md). In three runs 4 of 72 faults came upon a submission, against 9 of 78 before that fix.

## Cause

A fault came at most 7 s after the sequencer's start, and mostly just after its node's. The sequencer now waits 5 s for such a node.

## Fix

Every fourth fault waits for a submission, and the sequencer is started again meanwhile if it exits. A minute without one is a violation. A run has at least one such fault for each 10 s of its length.
A sequencer that outlives its node gets its 2.5 s with the restarted one only after that has settled. Neither wait counts towards the run's length. The other faults are timed as they were, and the output counts both kinds.

## Tests

In three runs of `--seconds 60`, with seeds 1 to 3, 45 of 93 faults came upon a submission. None broke a promise.

## Cost

Those runs took 138 to 179 s.

## Review

A tester who did not write the change read it, and found no check or fault weakened. In one run with another seed, 14 of 38 faults came upon a submission, 10 of them aimed, and none broke a promise.
