# B240. Drippers can keep a thin node behind for two minutes after its start

**Partly open.** A node with only 1.5 times the chain's rate, among many peers that hold answers back, can now and then stay seconds behind and refuse queries for two minutes after its start. A wider link shortens that.

Kind: behind. Promise: 5: P42.

In about one run of fifteen, a node whose link has only 1.5 times the chain's rate, and half of whose peers hold each answer back for seconds, can still be 6 to 18 s behind 100 s after its start, and refuses queries while it is.
In the runs that were traced it was gaining, and reached the tip within 150 s. It gives no wrong answer. A wider link, which leaves more room for waste, shortens it.

## How it showed

Found by a developer who tried a test on further seeds.

The case "tiny segments among drippers" of `fetch.TestOneAndAHalfTimesTheChainsRateKeepsANodeAtTheTip` passes on its own seed. It missed its limit of 6 s on 3 of the seeds 201 to 244, by up to 6 s, and on 6 of the seeds 1 to 130 in a slightly older build, by up to 12 s (simulated).

## Cause

The node loses about its first 20 s to drippers, and has a third of its link to make that up. It then keeps asking them. A dripper says nothing for 3 s and then sends the whole block, cancelled or not.
By then the block has been asked of another peer, so one of the two copies is waste. That happened every four or five seconds, and took most of the spare third.

A dripper is not avoided, since its rate of 50 KB/s is that of an honest peer which shares the full link, and each late answer that is used clears its failures. In a lean node the same shows as timeouts of its feeders.

## Fix

A peer that sends nothing of a block for 2 s gets no blocks to send for two minutes, but in its turns (`fetch/holdback.go`). That holds only while the downlink has under three times the chain's rate,
and a prompt peer has supplied within 5 s. Where uplinks are thin, the node must also be getting the chain's rate, so one that is short still asks every peer. It holds for a lean node's feeders too.

Of 105 seeds, ten of them known to be hard, one now misses the limit (117). Just before, 3 of 60 did, and each of those passes. All of this is simulated.
In the run that is left, the node was lean and 20 s behind before it had met each dripper once, and then gained too slowly. Asking no strangers on a full link did not help there, and nor did asking for the oldest block first elsewhere.

Earlier, two rules were tried, for a node whose thin link is full and brings more than the chain's rate:

- No second copy while other work waits. Of 14 seeds, mostly hard ones, two failed, one by a minute. Without the rule one did.
- None while more than one block is awaited, either. Nodes reached the tip about a fifth sooner, and 1 of the 44 seeds failed instead of 3. But two of the 14 failed, one by 18 s.

A third rule went by the silence before the first byte. A peer that sent nothing for 2 s was given no work for a minute, but for its turns, while another supplied the node.
Of 114 seeds, 2 then missed the limit where 4 had, and 13 were over 6 s behind after 40 s where 25 had been. With five minutes it was 2 and 16. It was not kept, since it cures too little for a rule that honest peers on thin uplinks would meet too.

In the two runs that still failed, little was wasted. One node was lean, and its oldest block waited behind newer ones. The other had been at the tip for 50 s, and fell behind for a moment, probably by trying the relay.

**Since the modes were deleted**, most of the loss is in the first 30 s. The transport takes the link for 25 to 50 Mbit/s, chunks starve the answers, and each timeout asks one more peer, until six copies of a block share the link.
Three rules [were added](../following.md#b240). Of fresh seeds, 7 of 42 missed the limit before them and 2 of 28 do now, by up to 6 s. What is left is the wrong estimate itself.

**Traces of the worst runs then showed an idle link.** For 20 to 40 s the node took 15 to 35 KB a second of its 125. Three rules mend that:

- A peer that was silent while chunks filled the link is not taken to have held a block back. Honest peers had been shunned for that.
- On a tight link, a peer that has held one back comes after those that have not been tried, even while nobody supplies.
- A tight link that its few peers leave idle gets one more peer, as any other does.

On 24 seeds, the worst lag after 55 s had a mean of 11.1 s and a most of 41 without them. With the first two that was 8.3 and 24, and with all three 7.1 and 20.
Leaving withdrawn requests out of the budget gave 6.9 and 20, and fewer timeouts and copies just after chunks had filled the link then gave 8.4 and 32. Both were dropped.
The share of runs that miss the limit has not measurably fallen: 2 of 74 fresh seeds did before, with 23 and 44 s, and 2 of 48 others do now, with up to 26.5 s.

In the three late runs that were traced since, the estimate was at fault. Twice it took 20 s to fall, while chunks starved all answers. Once the node left the relay while it was still twice too high, and so never took its link for tight.

## Tests

`fetch.TestDrippersKeepNoThinNodeBehindForAMinuteAndAHalf` runs thirteen seeds that have failed or come close. Any change of policy draws them anew, so it is marked as one that may fail. Its ten old seeds pass, so seed 117 was added.
At most three may fail, and no node may be 45 s behind. Seeds 1067 and 1070 were the two fresh ones that failed. Seeds 53 and 1067 fail now.
Seed 8806 must pass again, in `TestPromiseFiveHoldsOnThinLinksForOtherSeedsToo`. It passed just before those rules too.
`TestAPeerThatHoldsABlockBackIsShunnedOnlyOnATightLinkThatAnotherSupplies` has the rule and its limits.
Each of the three rules for an idle link has a test, which was seen to fail without that rule alone. They drive the fetcher's own decisions, and not a network:

- `TestSilenceBehindChunksThatFillTheLinkIsNoHoldingBack`
- `TestOnATightLinkAPeerThatHasHeldABlockBackComesAfterAnUntriedOne`
- `TestATightLinkThatItsPeerLeavesIdleGetsOneMore`

## Cost

An honest peer that pauses for 2 s is asked only in its turns for two minutes, by a node on such a link. A liar that supplies a block every 5 s can keep that in force, until the turns begin after 10 s.

## Review

Someone who did not write the fix attacked it at `5635544c`. **In simulation, a liar can turn the rule against the honest peer.** A node had 2.5 times the chain's rate, one honest peer whose answers came 2.3 s late for 5 or 10 s of each minute, and a liar that supplied a block every 2 to 5 s.
In six runs of ten minutes it was 10 to 22 s behind at some time in nearly every minute. With the rule taken out the worst was 6 s, and without the liar 4.
Where the honest peer was always so late, and alone fell 20 s behind in ten minutes, the node fell up to 200 s behind.

On real processes that did not repeat. In three runs on a shaped link the worst lag was 8 to 10 s, against 6 to 8 for `3a38e88a`; the liar was seldom asked.

The new test fails without the rule, but calls it directly, and passes if the choice of peers ignores it. The older test keeps its ten seeds and its limit.
