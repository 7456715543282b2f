# B237. Among 90% Sybils, nodes slip from the tip after the publisher restarts

Where nine nodes in ten were hostile, the others often ran 2 s late, and now and then one was up to 10 s behind and refused queries for a moment.

## How it showed

Found by a developer who followed up an unexplained note.

An earlier note spoke of nodes left stuck when 90% Sybils attack a restarting publisher. `scenarios/attacks/restarted-publisher.yaml` tries that with 20 honest nodes and 180 Sybils (simulated).

No node was stuck in any of some thirty runs, before or after the fixes of [B44](B44-besieged-friend.md) and [B45](B45-drained-friend.md): each had every measured block in the end.
Two runs did end with one node not live, which may be what the note saw. One of them was run for 20 s more, and the node was then live.
From 30 s after the power cut, the worst lag on seeds 1 to 6 was 8.6, 4.4, 4.9, 6.2, 4.3 and 4.4 s, against a limit of 6.

## Cause

Most of the publisher's roots swallow their stripes, so the relay completes few blocks in time. Three things followed.

1. Nodes waited 4 s for each block before they fetched it, which left 2 s for any other mishap.
2. They went on offering stripes that they would have to rebuild, and could not. Their honest children blamed them for that.
3. A peer that was blamed a few times lost its slot, though it had supplied the node a second earlier. A liar took its place, and its address was avoided afterwards.

## Fix

1. Once the relay has failed with a block, the node waits 2 s, and a quarter of a second more for each block that it delivers again (`deadline` in `relay/window.go`). That is only for blocks that take its uplink 100 ms or less.
2. After such a failure it offers no rebuilt stripes until a segment has been whole again.
3. Of the peers that still deliver, the six that have delivered most keep their slots whatever their score (`amongBestSuppliers` in `peerset/judge.go`).

On seeds 1 to 12, six missed the limit before, by up to 12.3 s, and two do now, with 6.7 and 9.8 s. The median lag was 1.9 to 4.3 s, and is 0.1 to 2.3 s. All of this is simulated.

**What was left.** In each slip that was traced, the node's supplier dropped or evicted it, after which it took 5 to 9 s to find another. To its supplier, a node that only takes, and that fails with a stripe now and then, looks like a liar.

Tried, and dropped: waiting for only 1 s. The relay then never recovered, and one seed of four still missed. Offering no stripes at all after a failure missed on one seed of twelve, which is too little to tell from two.

After the fixes of B240 and B380, none of seeds 1 to 12 missed the limit (simulated). Nothing was aimed at the cause, and any change draws the runs anew, so the bug stayed open.
Never dropping a peer that has once supplied, while under a quarter have, passed on seeds 5 to 12 too. With no failure to compare it with, it was not kept.

**The last fix.** A relay that fails for good still cost 2 s for every block. Now, until it delivers again, a cheap block is fetched once nothing of it has come for 150 ms (`stallsUnproven` in `relay/window.go`).
The relay recovers all the same, since parents that pushed all their chunks of such a block are given more. Before that, the worst lags on seeds 1 to 5 were 3.4, 0.2, 0.4, 3.8 and 6.3 s.
On seeds 1 to 8 and 11 to 14 they are now 0.2 to 3.2 s, and the median lag is under 0.9 s. Nothing was changed in how suppliers are kept, and none of those runs showed such a slip.
The blocks that were signed while the publisher was down still take up to 18 s, of which its outage is 10.

## Tests

`TestAmongNineTenthsSybilsNodesStayAtTheTipAfterThePublisherRestarts` runs four seeds.
`TestARelayThatHasFailedIsWaitedForLessUntilItDeliversAgain` and `TestANodeThatHasHadToFetchABlockDoesNotOfferToRebuildTheNext` in `relay`, and `TestOnlyTheBestFewSuppliersAreKeptThoughTheyFail` in `peerset`, each fail without their rule.

## Cost

Up to six liars can keep their slots by delivering a little all the time, if they have delivered more than others. After a failure of the relay, some blocks come twice.
On 150 nodes with one seed, p99 went from 336 to 342 ms in `sybil-30`, from 392 to 397 in `sybil-90`, from 665 to 643 in `sybil-sleeper`, and from 875 to 848 in `attacks/drip`, whose limit of 800 is missed both times. That includes the fixes of B310, B325 and B326.

## Review

Someone who did not write the fix read it, and attacked the third rule among scripted peers. No real process was attacked.

**One liar can shield other peers that fail.** Only the peer with the worst score is considered for dropping, and that one may now be exempt. A liar that delivered 1,000 bytes every 2 s, and failed every second,
kept seven peers in their random slots for five minutes, though they delivered nothing and failed every 30 s. Without it, or before the fix, all seven went. So did peers that failed every 4 s.
Eviction of inbound peers has the same form. That was [B532](B532-one-liar-shields-the-rest.md), which has since been fixed.
