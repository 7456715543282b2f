# B995. The swarm failed a waiting node for a lag that it allows a live one

## How it showed

Found by CI. `tessel-lab swarm --stream --seed 37` failed from the fix of [B901](B901-restart-beside-the-only-peer.md) on, which changed what its nodes draw: one node was not live at the end. All of this is simulated.

## Cause

The check was wrong, in the way of [B920](B920-swarm-timed-a-rebuild.md). That node had lost the record of its former head, and rightly [waited for finality](B08-answers-from-the-past.md#waiting-for-finality). The simulator gives such a node a certificate after the end, but only if it is then within one block of the tip.
Three nodes had fsyncs of 400 ms, and a sequencer whose segments were often unusable. All three were two blocks behind now and then. The two live ones passed, one of them having left that state 0.2 s before the end. The third had not.

## Fix

The certificate is held back until the node is within one block of the tip, which it must reach unaided. It must still answer at the very tip within 5 s of the end, and that wait comes out of those 5 s. The workload, the times and the seeds are the same.

**This allows more than before**: a node that is further behind at the very end, and makes that up in time. Nothing in the node was changed.

## Tests

Seed 37 of the streaming swarm, which CI runs. `TestNoOtherWaitForFinalityIsExcused` has one more case, a node that stays behind.

## Cost

None.
