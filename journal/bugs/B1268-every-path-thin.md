# B1268. A node whose every path is thin falls half a minute behind, though together they suffice

**Partly open.** A node whose every path is thin is up to 50 s behind at first, and one in five needs up to two and a half minutes to stay at the tip.

Kind: behind. Promise: 5: P42.

Such a node now reaches the tip and stays there. But it is up to 50 s behind at first, and one in five needs one to two and a half minutes. It takes only plain use, and the node refuses queries meanwhile.

## How it showed

It is the last case of `K49` of [the known ways to fail](../fates.md), and had been seen in simulation. A developer (a model) wrote the test.

A node has eight honest peers. Each path carries a quarter of the rate of full blocks, so together they carry twice that rate. P42 asks for 1.5 times.
On six seeds of eight the node was 15 to 34 s behind at its worst in the last minute of 112 s (simulated). On the other two it kept within 3.2 s.
With paths twice as wide, two of the failing seeds passed. So did one run with blocks of 250 KB and twelve paths of a quarter of their rate.

## Cause

A block is fetched whole from one peer, which takes such a path 8 s. So only the relay can keep this node within 6 s.
In a traced run the relay brought 470 to 560 KB of chunks a second, where the stream needs 614 and the paths carry 1,050. The downlink had no queue, and its estimate was ample.
Neither a parent's offer nor the node's own link shows a narrow path. So the planner gave 12 to 21 stripes to a parent whose path carries seven, and moved them on when they came late, while two or three paths stood idle.
Blocks that it missed were fetched over the same paths, at 100 to 300 KB a second beside the chunks. Once the node left the relay it filled all eight paths, and gained until it was 9 s behind. That backlog never ends, so it never went back for long.

A sibling kept a node falling behind for good. The fetcher used at most twelve peers, and fewer when their slow paths passed for a full link.

## Fix

**The relay** remembers the best rate of a path that loses a fifth of its datagrams, if the node has a backlog that neither its downlink nor its site explains. That parent gets stripes for at most 0.7 of the rate (`relay/narrow.go`).
Pricing the path in the planner instead did as well, on nine seeds. Acting on a shorter backlog gained nothing.

**A node returns to the relay,** and stays for a minute, if fetching has brought just the chain's rate for 10 s over a link with room, from peers at the tip, and has left it over 5 s behind (`Policy.hasLevelledOff`).
Without that, two or three seeds in twelve stayed 9 s behind for good.

Of 24 seeds, 20 were late in the last minute before, and 5 with both rules. The rest kept within 4 s. Of 24 fresh seeds, 5 were late too. Four of the first five were run for longer, and each stayed at the tip from the 80th to 140th second on.
What is left is the blocks that must be fetched when the node starts or returns. Each comes over one path, beside chunks that overflow it.

The sibling is fixed for chains of over 1 Mbit/s. A download that is losing ground uses up to 32 peers, while they bring 16 KB a second each and answers take under 20 s (`budget.needsMorePaths`).
With thirty paths of a fifteenth of the chain's rate, a node was 167 s behind after four minutes, and now stays at 34 s (simulated).
Without the least pace, a node on a full link of 128 kbit/s ended 310 to 400 s behind in place of 70 to 320.
A first version also acted on slower chains, on any dip of the intake, and on an intake that left out the relay's chunks. On a full link of 1 Mbit/s among drippers it took two runs from 2 and 8 s behind to 25 and 26.

For the bug itself, each sender cut its path's limit at 12% loss in place of 35%, and also remembered that for 70 s in place of 10. Both failed on 12 seeds of 12, where 10 had, and were dropped.
Left to try: fetch parts of one block from several peers.

## Tests

`steady.TestANodeStaysAtTheTipOnThinPathsThatTogetherSuffice` runs the eight seeds. That all pass may fail. At most four may be late, and no node may be 60 s behind.
`fetch.TestSlowPathsThatTogetherSufficeKeepUpWithTheChain` fails without the sibling's fix.
`follow.TestALateNodeThatFetchesAtJustTheChainsRateTriesTheRelayForAMinute` was seen to fail without the return to the relay, and `TestALateNodeKeepsFetchingIfTheRelayCouldDoNoBetter` without its conditions.

## Cost

On a link that is slower than the chain, more answers may share it, so each takes longer.
A node that returns to the relay falls up to 50 s behind once, where it would have stayed 9 s behind.
