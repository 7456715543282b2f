# B141. A crowd of peers that were asked can have a slow inbound peer dropped

**Partly open.** About 100 hostile peers that leave answers unfinished can keep a node from taking full blocks from a peer that dialled it: for 16 minutes if that needs 30 s for one, and for hours if it is far slower. Pin a peer that can be dialled.

Kind: behind. Promise: 5: P41, P55, P83.

The peer is not dropped, and its wait is in proportion to the time that it needs for a block. No share of a finite budget can end that wait.
The long, short and middle turns below have been replaced by [one queue](../memory-for-answers.md#answers-from-peers), with which the last of their tests passes too.
But 100 liars that keep to the honest peer's own queue make one that needs 30 s for a block wait for 16 minutes, and the slowest for hours. Pin a peer that can be dialled.
`TestACunningCrowdDoesNotKeepASlowInboundPeerWaiting` allows that crowd the two minutes of the older test, and is expected to fail.

## How it showed

Found by the author of the fix of B17.

The author of the fix for [B17](B17-phantom-frame.md) named it as a limit, and its review wrote a test on the budget alone. If hostile peers filled the budget for peers, and over 32 of them
(24 at the least budget) held unfinished answers, a slow honest peer that had dialled this node was dropped in the middle of its own.

## Cause

Until an answer is whole, nothing tells an honest one from a hostile one, and the budget does not hold one for each peer. The oldest went first, and with its connection it lost any claim to have waited.

## Fix

The memory that cannot be shared out is shared in time (`p2p/memory_turns.go`).

- **A peer that was asked is not ended for an unfinished answer.** What has come is freed, and the rest is passed over. The fetcher then gets "busy" in its place, and asks again. The peer sees nothing of it.
- **Some inbound peers have a turn**, in which they keep their reserve as a dialled one does: 21 at the default `--memory`, and 16 at the least. The last third of the share is for whoever is quick, as before.
- A free place goes to the connection that has waited longest, of those that hold an answer or have lost one. New connections join at the back, so each peer ahead of an honest one delays it once.
  A connection's turns double from 5 minutes to 40, which holds two answers at 9 kbit/s. Below that a sender gives up by itself.

Considered and not built: asking no more peers than have a reserve, with which two dozen that drip would keep a *quick* honest peer waiting too; ending the newest, which lets the first stay for good;
drawing lots for each loss, which gives a slow peer a chance that shrinks with the time that it needs; and ending a turn that brings too little, which a crowd avoids for 1 KB/s each.

## Tests

- `p2p.TestACrowdThatWasAskedDoesNotEndASlowInboundPeer`, the first case, passes unchanged.
- `p2p.TestACrowdOfUnfinishedAnswersDoesNotEndASlowInboundPeer` is the same with 112 real connections, and the honest one over QUIC or TCP. With the fix undone, 19 peers are ended.
- `p2p.TestAnAnswerThatIsGivenUpIsRefusedAndItsPeerStays` loses an answer in the stream, the tunnel and datagrams, and gets the next.
- `p2p.TestEveryPeerThatWasAskedGetsATurnInWhichItsAnswerIsKept` has the honest peer come last, on the budget alone with a simulated clock.

No whole node was attacked so.

## Cost

**Waiting for a turn can take long.** Behind 100 hostile peers that stay, keep being asked and keep their answers younger, a slow inbound peer waits up to four hours, by calculation, and then has about a sixth of the time.
Some wait cannot be avoided while a block can be checked only whole and the budget holds fewer blocks than there are peers. Dialled peers never wait.

An answer that is given up has been sent in vain. One that comes in a stream is now read in parts of 16 KiB and joined once, which was not measured. No format or protocol has changed.

## Review

Someone who did not write the fix tried to break it.

- Giving up held. `p2p.TestExcerptsThatAreRecalledOrGivenUpAtRandomNeverMix` does it at random moments on each route, beside recalls. Each answer arrives whole or is refused, and nothing stays charged.
- **The wait is not only for slow peers, and breaks promise 5.** The last third of the share goes to whoever holds least for least long, and a crowd need never finish an answer.
  In `p2p.TestACrowdThatWasAskedDoesNotKeepAQuickInboundPeerWaiting` a peer sends at 1.5 times the chain's rate, and none of its blocks is kept in five minutes.
  That is on the budget alone. Whether a real fetcher can be brought to await so many peers for so long was not tried.
- A first turn of 4 s in place of 5 minutes was tried. It kept 21 blocks where 150 are needed, since the peer must wait again after each turn.

## Short turns

Half of what the long turns leave now holds five *short turns* of 4 s, or four at the least budget.

- They go only to peers that are in the middle of an answer, and to those that have waited longest. A peer that has had one goes to the back, and one that is displaced keeps its place in the queue.
- The fetcher tells the transport what it has verified (`machine.Peer.Supplied`). Each MiB earns 4 s, up to 16, and a peer that has over 1 s left goes before the queue.
  So an honest peer keeps its place after its first whole answer, for as long as more follow within seconds, and peers that keep every place supply more than the chain makes.

The review's test now passes, and `p2p.TestSmallBlocksDoNotBuyEveryTurn` adds a crowd that supplies a little. Both are on the budget alone, and no whole node was attacked.
`p2p.TestTheBudgetIsToldWhatTheFetcherHasVerified` and `fetch.TestAPeerIsCreditedWithTheBytesThatWereVerified` hold the way between the two.

**Existing tests have changed.** The review's test credits each whole answer, as the fetcher would. Its load and limit are the same.
`TestAPeerThatHasLostAnAnswerGetsItsTurnThoughItHoldsNothing` and `TestAnAnswerThatIsGivenUpIsRefusedAndItsPeerStays` begin with 20 older peers where they had 16, since that many now have turns.

**Still open:** a peer that needs over 4 s for an answer, though it may have 1.5 times the rate of a slower chain (`p2p.TestACrowdThatWasAskedDoesNotKeepAnInboundPeerOfASlowerChainWaiting`).
To find one such peer among N takes N times its answer's time, divided by the places. Turns of lengths between 4 s and 5 minutes would come nearer to that. Peers without a turn have half of the room that they had.

## Review of the short turns

Someone who did not write them checked the changed tests, and found each as strict as before.

- With 16 older peers, the test of a peer that holds nothing fails only at its precondition, since the honest peer now keeps its first answer. With 20 it still fails without the rule that it holds.
- The test of an answer that is given up passes with 16 as with 20, and fails if the peer is ended instead. The test of a quick peer keeps no block without short turns.

**A quick peer keeps its place only while it is busy.** What it has earned runs down by the clock, and in that last test it never pauses. With the same crowd, on the budget alone, a peer of 6.5 Mbit/s sent only the blocks that a chain had made.
With a full block every 2 s it reached the tip after 257 s, and stayed. With one every 5 s it fell up to 32 s behind again, and with one every 15 s up to 64 s. It could be charged only for the time in which it holds an answer.

A real node was attacked twice, by 130 inbound liars over TCP that left their answers unfinished. Its fetcher asked so few that they held at most 20 of 96 MiB, so no turn was needed. It reached the tip within 25 s of an honest inbound peer's start, and stayed there.

## Pauses between blocks

What a peer has earned now runs down only while it holds more than a stranger's reserve, and for one second after. Without that second, a crowd could save up, and take a newcomer's place again and again for an instant each.
A full block earns 4 s, so a peer that pauses gains if it needs under 3 s for one, which is 2.8 Mbit/s by calculation.

In the reviewer's case the peer now stays within 1 s of the tip once it is there, with a full block every 2, 5 or 15 s. The first wait is as long as it was, 97 to 253 s.
`p2p.TestAQuickInboundPeerKeepsItsPlaceBetweenBlocks` fails without the change, and `p2p.TestWhatAPeerHasEarnedIsSpentByEvenTheBriefestHold` holds the extra second. All of this is unit tests on the budget alone.

The cost is that a liar too can keep what it has earned, up to 16 s, for as long as it holds nothing.

Someone who did not write this read it, and saw each of the two tests fail when its rule is taken out. No existing test was changed, and nothing more was found. No whole node was attacked.

## Middle turns

A quarter of the long turns' room now holds *middle turns* of 16 s. They have a queue of their own, by the rules of the short ones, and each verified MiB earns 16 s.
So a peer that needs up to 12 s for a full block, which is 0.7 Mbit/s, keeps its place once it has one. A place is only as large as what its peer holds, so a crowd must fill its answers to make the queue slow.

`TestACrowdThatWasAskedDoesNotKeepAnInboundPeerOfASlowerChainWaiting` passes unchanged. `TestAPeerThatNeedsTenSecondsForABlockWaitsOnlyMinutesBehindAnyCrowd` has 100 peers that fill their places and have been there for half a day.
The honest one has a place within ten minutes, and keeps it. Both are on the budget alone. In `TestAnAnswerThatIsGivenUpIsRefusedAndItsPeerStays` the honest peer is put at the back of the new queue too.
The defence that a verified peer keeps its place now names the new test, since a quick peer can do without it.

The cost is that there are 16 long turns where there were 21, or 12 at the least budget, so the wait for one is a third longer. Liars keep the middle places if each supplies 64 KiB a second that the node needs.

**Still open:** a slower peer waits for a long turn (`TestACrowdThatWasAskedDoesNotKeepAStillSlowerInboundPeerWaiting`), which always comes.
No share of this budget can end that: among N peers that look alike, finding the one that needs a time T takes N times T, divided by the places. Keeping unfinished answers on disk would, but lets any peer make the node write.

## Review of the middle turns

Someone who did not write them read them at `5635544c`, and saw both new tests fail without them. The edits to older tests keep their limits, and there are still 20 places in all. No whole node was attacked.

**Three older tests had become weaker, though their text had not changed.** Each failed without the short turns before, and now passes, since the middle turns serve its peer.
`TestAQuickPeerWaitsAboutASecondForEachOfACrowdThatFillsItsPlaces` was added, and fails without them. The tests of turns also pass if only the middle turns go by merit, and that is not mended.
