# B847. A higher checkpoint ended a halt on conflicting certificates

## How it showed

Found by a tester of the fix of B843, on real processes, against P38. A node with no blocks was sent certificates for blocks 12 and 20 and for a rival of 12, and halted. Under a checkpoint at 70 it was live.
A test of the stages showed the same of two certificates for different heights, whose runs had met and did not agree.

## Cause

Every start with another checkpoint cleared the halt, and expected to find the contradiction again. But that start also moves and drops runs. [B505](B505-conflict-below-the-first-run.md), [B600](B600-conflict-pruned-while-it-is-judged-again.md) and [B843](B843-halt-lost-with-a-kept-certificate.md) each saved one more piece of the evidence.

## Fix

**Whether a checkpoint may end a halt is decided when the contradiction is found** (`finality/contradicted.go`). It may only if the checkpoint alone makes one of the two blocks final. Any other contradiction is saved as `CertifiedTwice`, and needs no evidence again.
A checkpoint may be certified too, in whole or in part, so the progress has `Backed`: the height up to which its chain is final without it.

These are now all the reasons for a halt:

| Reason | Saved as | Ends with |
|---|---|---|
| Two final blocks, neither by the checkpoint alone | `CertifiedTwice` | an empty directory |
| The checkpoint against any other final block | `Halt` and `Conflict` | another checkpoint, under which they are judged again |
| A final block that was refused when it came or was applied | its mark in the store | a rule or a repair that has it judged again, if it then passes; for a node with no state, also a checkpoint at or above it |
| An invalid block up to the base | `InvalidInGap` and `InvalidBelow` | a checkpoint at or above it, while that stands, or a rule that passes it |
| Any of these, once `blocks/` is lost | `LostHalt` | an empty directory |

## Tests

`stages.TestNoCheckpointEndsAHaltOnConflictingCertificates` fails without the fix. `TestAHaltThatOnlyAWrongCheckpointCausedEndsWithIt` holds the other side. The tester's five cases pass on real processes, once each.

## Cost

One more field. A halt that an older version saved is judged again as before.

## Review

A tester who did not write the fix reran the five cases on real processes, once each, and they pass. The first test fails without the fix.
The halt also outlasted `db check --repair`, `db import`, and the loss of `blocks/`, its manifest, its tail, the kept certificates or the state, each under a checkpoint at 70 and under none.
In 12 cases of a wrong checkpoint with true certificates, of which 10 halted the node, it was live once the checkpoint was left out.

**One order still loses a conflict**, against P38, in 7 runs of 7. A certificate for block 12 halted a node whose checkpoint was a rival of 12. A certificate for that rival followed. Started with no checkpoint, the node was live.
In the other order it stayed halted. By reading, `Tracker.offer` takes no certificate once it has a conflict.
That is fixed in [B870](B870-certificates-lost-between-checkpoints.md).
