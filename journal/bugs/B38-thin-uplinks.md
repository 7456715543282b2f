# B38. With small blocks on thin uplinks, a network that had fallen behind stayed there

**Partly open.** Among hundreds of nodes whose uplinks have under three times the rate of a chain of blocks of 10 to 50 KB, nearly all can be 10 to 40 s behind for minutes after a cold start. A hundred such nodes keep up. Uplinks of over three times what the relay takes avoid it.

Kind: behind. Promise: 5: P42.

The rest of this page is from before [the modes were deleted](../one-relay.md).

## World 9171 with one relay

In a simulated trace, all 266 nodes fall about 10 s behind in the first 20 s. They fetch the blocks that were signed before they had peers, and dial, while the relay already takes about two thirds of every uplink. Some still grant stripes by an estimate that is several times too high.
The backlog then drains by what is left, and all are on time from about 50 s after the start. The judged minute begins at 40 s, so 265 nodes fail, by a median of 8.7 s. At `d759740e` three failed, but the network stayed 3 s behind for good, where it is now 1.6 s.
Pulling the last chunks of late segments outside the budget changed nothing.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

In `scenarios/thin/uplinks-40.yaml` every uplink has 2.7 times the chain's rate, and 39 of 40 nodes were up to 51 s behind for good. So were nearly all in worlds 9171 and 20031, and on real processes.

## Cause

The relay and fetching ran together, and each wasted the other's room. A chain of 532 kbit/s took 1,168 of each uplink's 1,390, in chunks, answers, statuses and handshakes, and lateness added to all four.
A node that sent only answers never measured its uplink.

The first form of the fix left four more causes, which traces of each block showed:

- Nodes turned lean only after 15 to 25 s, since peers that had sent nothing still claimed their first guess of 25 Mbit/s.
- Most invitations went to watchers that needed nothing, and the uplink was kept for each. What a node knew of its feeders' blocks was up to 1.5 s old.
- Late nodes asked the publisher for old blocks that many held, so a new block's first copies waited.
- The last few nodes in the relay took a fifth of the publisher's uplink in chunks, which go before answers.

## Fix

A node that stays late among thin uplinks turns *lean* ([the rules](../../docs/relay.md), [the messages](../../docs/protocol/sync.md)). It leaves the relay, and asks for each block once, rarest first, when a supplier's uplink has room.
The transport measures an uplink by its answers. [The threat model](../attack-catalogue.md) says what liars gain by that.

- Wide uplinks count only if those peers supply as much as the others, and a node's first seconds of lateness count too. A late node most of whose peers are lean turns lean at once.
- A `Watch` says which heights are wanted. Only those who want something are invited, and a block that neighbours have asked for is no longer rare.
- A block with two holders or fewer goes before an old one. An old one that holds up the head is asked of a second feeder sooner.
- A publisher grants subscribers less of its uplink, the fewer of its peers follow.

Tried, and dropped: asking uninvited for the oldest block, which took the mean lag from 1.7 s to 6; turns by the bytes that were asked for alone, which starved the node that needed most;
and more feeders, nearer feeders, other horizons for invitations, and turning lean at once when 6 s late, none of which gained anything. World 9171 is no better with the rules for sites switched off.

[A later attempt](../five-stalls-and-a-crowded-site.md) traced more of the cause, and has a fix that is not yet safe.

## Tests

In `lab/steady`, `TestNodesReachTheTipAndStayThereOnThinUplinks`, `TestNodesReachTheTipAndStayThereOnAQuickChain` and `TestNodesReachTheTipAndStayThereAmongFewListeners` have the first cases, and `TestPromiseFiveHoldsOnThinLinksForOtherSeedsToo` passes. The unit tests of these rules were deleted with the modes.
The outside check's `clumps` passes on 39 real processes, in one run at `7e532639`: all were at the tip by 51 s, and the worst lag in the last third was 2.8 s.

Simulated, with the worst lag in the last minute. The limit is 6 s, and a node may begin to refuse from about 5.4. No rule was tuned on the seeds from 101.

| Scenario | Before | First form of the fix | Now |
|---|---|---|---|
| `uplinks-40` | 51 s | 4.2 to 7.0 s; 3 of 42 seeds failed | 3.7 to 4.7 s on 24 seeds from 101 |
| `uplinks` | 22 s | 3.9 to 5.9 s | 3.7 to 5.0 s on 6 |
| `few-listeners` | 88 s | 1.5 to 10.3 s; 2 of 9 runs failed | 1.2 to 3.3 s on 16 |
| `quick` | 14 s | 2.1 to 3.1 s | 2.4 s on seed 1 |
| World 20031 | 217 nodes failed | 3 to 34 | none, at 2.8 and 3.0 s in two runs |
| World 9171 | 266 nodes failed | 122 to 199 | none, one and two in three runs, at 5.7 to 6.1 s |

Most of these were run before the last two changes. Seed 1 of `few-listeners` once failed, at 5.9 s, by the last node in the relay; that led to the rule for a node among lean peers.

World 9171 is in `TestNodesOfWorld9171ReachTheTipAndStayThere`, where it may fail. A whole block takes 0.25 s of an uplink and about 0.45 s a hop, and a clump has four, so little is left to gain but by passing on parts of blocks.

## Cost

Three messages and a field are new; older nodes ignore them. A lean node is a second or two behind, where the relay takes a fraction. Among thin uplinks it tries the relay again only after 16 to 32 minutes.
No simulation of a whole network has run for that long. Telling feeders what is wanted takes up to a twentieth of an uplink.
Peers that falsely claim not to follow can take a publisher's subscribers from it, and leave them its roots and fetching. See the review for what that gained them.
On 100 simulated nodes, `sybil-90`, `swallow` and `starve` have a p99 within 3% of that before the last four rules, and `roots` has 1,124 ms against 936. Each is one run, and includes other fixes.

## Review

Someone who did not write the first form of the fix read it, and aimed tests at it. Three faults were found and fixed: [B175](B175-thin-askers.md), [B176](B176-fresh-names.md) and [B177](B177-lean-and-held.md).
A lean node followed reorgs of up to 70 blocks, and finality to a lighter branch, to exactly the tip, and blamed nobody. Restarts, and the memory and work that the three messages cause, were checked only by reading.

No supplied test was weakened. `lab/steady` has the same scenarios, seed and limits, and more cases.
A test of feeders that drip came with the fix, and was deleted with the modes.

Another attacked the later rules in the simulator, with the new behaviours `feign-away` and `feign-thin`, and did not break them. Each figure is from one run.

- Ninety or a hundred Sybils at a publisher claimed not to follow, while others swallowed what its roots were sent. With 100 Mbit/s and 1 Gbit/s up, in six pairs of runs, the median lag rose by at most 62 ms, and the p99 by 53.
- Half of an ordinary network claimed to be thin and lean, and served and withheld by turns. With blocks of 60 KB and of 1 MB, that gained nothing over withholding alone.
- `Watch.Wanted` was checked by reading, for its bounds and across reorgs. It is worked out anew from the missing blocks in each plan.

The scenarios, seed, limits and judge of `lab/steady` that were there before are unchanged. The field `sometimes` changes only marks; world 9171 was not run again.
