# B45. Sybils drain the only honest peer's uplink

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

`scenarios/attacks/drained-friend.yaml`: Sybils in 60 subnets keep changing identity, and fetch from the victim's one honest peer, which has 100 Mbit/s. On seeds 1 to 3 the victim answered 33%, 100% and 54% of queries in the second half of the run, and was up to 110, 5.9 and 60 s behind (simulated).

## Cause

Traced message by message. A Sybil that comes back under a new name is behind, and has fresh allowances. The victim lost in four ways.

1. A full uplink sends each block once in 5 s, and tells other askers that it is busy. New identities kept fetching the same old blocks, so the victim was refused its next one for 30 s, while a third of the uplink was idle.
2. Chunks go before answers, and new children were granted and backfilled up to nine tenths of the uplink. The victim was one child of thirty: it got at most 16 stripes, and its pulls were declined. So it fetched each block, after 4 s.
3. History yields to any delay while its receiver is getting chunks. The delay was at the sender, and drippers kept chunks coming. One answer of 100 KB took 40 s.
4. The friend was then late, and the victim sometimes dropped it.

## Fix

The one thing that a new identity cannot have is age. While half as many peers as a node has have joined within a minute, one that has stayed for a minute, or twice as long as the median peer, is [senior](../../internal/peers/peerset/seniors.go).

- Seniors divide a third of the stripes, as if they had earned them, and may pull as many chunks.
- Their requests pass the rules for a full uplink, for a third of it.
- Their answers go before others' chunks, for half of it, and do not yield to a delay that is not at the receiver.
- Among such peers, a node does not drop the one that has supplied over half of all that it needed.

Newcomers share the rest, so an honest one keeps advancing, and is senior itself in about half a minute.

What failed: fetching after 1.5 s in place of 4, since the Sybils then fetch more too; granting only half of the uplink; and the rule for requests alone. None passed more than one seed in ten.
Asking that half of the *present* peers be new missed the first case's limit by 18 ms on seed 3, since at times the Sybils were a minority.
Remembering each group's bytes across identities was not built. Each Sybil's group took about a seventh of what the victim needs, so that would serve the victim last.

**What cannot be cured.** Askers that stay, and ask for each block as an honest node does, cannot be told from one. Among *n* of them some get at most an *n*th of the uplink, whatever the rule, and the honest one may be among those.
If that is under 1.5 times the chain's rate, promise 5 asks only that the node keeps advancing, which turns by network group and the bound on rationing ([B49](B49-rationing.md)) give it.

## Tests

`TestSybilsDoNotDrainTheOnlyHonestPeersUplink` is a small form of the scenario, on seeds 1 to 8, since an unfixed victim is lucky in one seed of four. `TestAFriendThatFewSybilsDrainKeepsANodeAtTheTip` shows that the same peer is enough otherwise.
All eight pass, as do twelve seeds that were not looked at before, with a worst lag of 2.5 s against a limit of 6 (simulated).
The first case passes on seeds 1 to 3: every query was answered in the second half, and the worst lags there were 1.2, 2.5 and 1.8 s.

`TestANodeKeepsAdvancingWhileLeechesThatStayFillItsOnlyPeersUplink` holds the case that cannot be cured. There the node got about 70% of the chain, on three seeds.
Each rule is a defence that `lab/defences` takes out, and its own test then fails.

## Cost

No format changes. While many of a node's peers are new, as after a herd has come, its old peers' answers can delay chunks by up to half of the uplink.
An attacker that stays, and brings a churning crowd, takes the seniors' share with fewer connections than before. For the attack scenarios see [B44](B44-besieged-friend.md#cost).

`attacks/drip --nodes 100 --blocks 20` was run on the same twelve fresh seeds before and after these fixes, with many other changes between the two. This is p99 in ms (simulated):

| Seed | 7101 | 7102 | 7103 | 7104 | 7105 | 7106 | 7107 | 7108 | 7109 | 7110 | 7111 | 7112 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `5180b6f1`, before | 339 | 736 | 351 | 345 | 822 | 348 | 357 | 328 | 796 | 674 | 336 | 787 |
| `31719bd1`, after | 335 | 783 | 839 | 740 | 741 | 345 | 793 | 323 | 402 | 398 | 393 | 464 |

Five runs of each are slow, and one of each misses the scenario's limit of 800. The means are 518 and 546, so no cost was shown, though a small one is possible. Why some runs are slow was not traced.

## Review

Someone who did not write the fix had a victim start 39 blocks behind, at a peer that had had 1 to 60 older peers, leeches in some runs, for a minute, with and without a churning crowd. In eleven such runs it was within three blocks of that peer after about a minute at most, and stayed so (simulated, one seed each).
So history that yields to its sender's queue was not shown to hold back a peer that is not senior. Nor was that shown to be impossible.

Peers that stay and ask for headers did hold it back, and far below the equal share that is claimed above. That is [B278](B278-uplink-kept-full.md).
