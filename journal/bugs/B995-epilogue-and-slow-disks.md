# B995. The swarm failed a waiting node for a lag that it allows a live one

## How it showed

Found by CI. `tessel-lab swarm --stream --seed 37` failed from the fix of [B901](B901-restart-beside-the-only-peer.md) on, which changed what its nodes draw: one node was not live at the end. All of this is simulated.

## Cause

The check was wrong, in the way of [B920](B920-swarm-timed-a-rebuild.md). That node had lost the record of its former head, and rightly [waited for finality](B08-answers-from-the-past.md#waiting-for-finality). The simulator gives such a node a certificate after the end, but only if it is then within one block of the tip.
Three nodes had fsyncs of 400 ms, and a sequencer whose segments were often unusable. All three were two blocks behind now and then. The two live ones passed, one of them having left that state 0.2 s before the end. The third had not.

## Fix

The certificate is held back until the node is within one block of the tip, which it must reach unaided. It must still answer at the very tip within 5 s of the end, and that wait comes out of those 5 s. The workload, the times and the seeds are the same.

**This allows more than before**: a node that is further behind at the very end, and makes that up in time. The review bounded that lag (`keptPace`). Nothing in the node was changed.

## Tests

Seed 37 of the streaming swarm, which CI runs. `TestNoOtherWaitForFinalityIsExcused` has one more case, a node that stays behind.

## Cost

None.

## Review

By a tester who did not write the change. All of it is simulated. **The old check was wrong, but the first replacement was not as strict, and has been tightened.**

**Seed 37.** No broken promise was found. Node 3 had lost its record before it had ever answered, so it had to refuse. It followed the chain, and had all five others as peers when it last logged their number.
At the end it had been without block 137 for 4 s, where `steady.MaxLag` allows 6. It had the tip 0.6 s later, unaided, and answered 2.2 s after the end.

**B901.** With that fix taken out, node 3 goes live 2 s before its files are first harmed, and so never waits. With it, the node is still at block 61 of 65 half a second before the harm; why was not traced.
The run as a whole is no worse: the p99 of tip lag is 4.7 s with the fix and 6.8 s without, though the first leaves out the waiting node. That is one seed.

**Planted faults**, in the scenario of `TestADamagedCopyThatEndsInTheWaitForFinalityIsExcused`, which passes all three checks without one:

| The waiting node | Old check | First replacement | Now |
|---|---|---|---|
| never ends its wait | caught | caught | caught |
| applies nothing, or hears nothing, until a certificate comes | caught | caught | caught |
| applies nothing until the end, and is 10 blocks behind | caught | caught | caught |
| hears nothing until the end, and is 4, 6 or 10 blocks behind | caught | **passed** | caught |
| hears nothing until the end, and is 2 or 3 blocks behind | caught | **passed** | **passed** |

The chain stops at the end, so catching up after it does not show that a node had followed it. A node that lacks more than the last block must now also lack none that was signed over `steady.MaxLag` before the end.
The last row is still weaker than the old check. It has to be for two blocks, which is what the sound node of seed 37 lacks; the third comes with the 6 s. Like the old one, the check looks only at the end, and would miss a lag that was made up before it.

The new case `it catches up only after the end` of `TestNoOtherWaitForFinalityIsExcused` fails with the first replacement. With the bound, `swarm --seeds 300` and `swarm --stream --seeds 60` pass, each run once.
