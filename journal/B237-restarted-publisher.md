# B237. Among 90% Sybils, nodes slip from the tip after the publisher restarts

**Open.** Where nine nodes in ten are hostile, the honest ones run 2 to 4 s late, and now and then one is over 6 s behind and refuses queries for a moment. Pinning honest peers, at the publisher above all, should avoid it, but that was not tried.

## How it showed

Found by a developer who followed up an unexplained note.

An earlier note spoke of nodes left stuck when 90% Sybils attack a restarting publisher. `scenarios/attacks/restarted-publisher.yaml` tries that with 20 honest nodes and 180 Sybils (simulated).

No node was stuck in any of some thirty runs, before or after the fixes of [B44](B44-besieged-friend.md) and [B45](B45-drained-friend.md): each had every measured block in the end.
Two runs did end with one node not live, which may be what the note saw. One of them was run for 20 s more, and the node was then live.
From 30 s after the power cut, the worst lag on seeds 1 to 6 was 8.6, 4.4, 4.9, 6.2, 4.3 and 4.4 s, against a limit of 6.

## Cause

Not traced. The median lag is often just over 4 s, which suggests that the relay does not complete blocks, and that nodes fetch them after its deadline. That leaves 2 s to find the honest peer among those that withhold. Some nodes were two blocks behind before the restart too.

## Fix

None. A deadline of 2 s lowered the median lag to about 2 s, but three seeds of six then missed the limit, by up to 7.8 s. Tracing why the relay stays slow is left to try.

## Tests

`TestBugAmongNineTenthsSybilsNodesSlipFromTheTipAfterThePublisherRestarts` runs four seeds, and may fail.

## Cost

None.
