# B230. A node on a thin downlink fetched a backlog of full blocks several times over

## How it showed

Found by the outside check.

The outside check's `herd` broke P42 with 36 real nodes, though none was dropped ([B37](B37-herd.md)). Those on 1 Mbit/s return to a quiet chain and lack 12 full blocks. With the rest of the chain that takes
their link about 145 s, and they must be at the tip by 200. The last came at 215 s. Its link was full throughout, but the first of them took 110 s.

## Cause

A log of each request on the real nodes showed four ways in which answers that were half here were thrown away. All mistake a block that takes the link nine seconds for something else.

- Among peers with thin uplinks, the node put 12 to work at once, whatever they were asked for. Twelve full blocks take its link 100 s, so after a minute all were overdue and were asked of others.
- No block was whole for a long time and near peers were behind too, so it took itself for part of a jammed site, or turned lean. Both cancel what far peers are sending. One node did that four times.
- It asked a second peer for a block that was on its way, though the copy could only take the place of other work.
- An answer with a small share of the full link was overdue after a minute.

## Fix

- More peers are put to work for their thin uplinks only while the link would carry all that is open well within that minute.
- A node that takes in over three times the chain's rate, with seconds of answers under way, is *working off a backlog* (`fetch/backlog.go`). It is gaining, so it does not look for a jam or turn lean.
  While its link is full and other work waits, it asks for no copy of an answer that flows. Such an answer may take two minutes.

The rota is unchanged, so every peer still gets its turn.

## Tests

`fetch.TestAThinNodeFetchesABacklogOfFullBlocksOnce` is simulated, and fails with each of the five changes undone. Among thin uplinks the node needed about 180 s, and now needs 136. Its link needs 113.

The outside check's `herd` was run twice with the whole fix and 36 nodes, on seeds 1 and 2. P42 held in both, with little margin: the last node came at 200 and at 188 s. Runs with only parts of the fix had failed.
The machine's processors were saturated by other work, which the check says makes a run inconclusive. It was not run with 80 nodes.
Up to 3 MB a node are still fetched twice, by turns of the rota and for the last blocks.

## Cost

Peers that send junk at three times the chain's rate can keep a late node from turning lean, or from sharing with its site, for two minutes, and then for a tenth of the time. Meanwhile they can also hold a block other than the next for two minutes, where it was one.
A node with a wide downlink among thin uplinks adds peers for large blocks more slowly. Neither was measured.

## Review

Someone who did not write the fix tried to break it, and found that junk could keep a late node from turning lean for as long as it came. On a quiet chain that takes a few hundred kbit/s.
The belief in a backlog now lapses after two minutes, unless verified blocks come at 1.5 times the chain's rate. In `fetch.TestJunkDoesNotPassForABacklogForLong`, which is simulated, the node turns lean after 136 s.
Without the bound it had not after the test's three minutes. The same rule holds for sites, and was not tested there. 
**The fix's own test had passed by its seed.** An unrelated change made it fail, as did 21 of 48 runs on 12 seeds. There were two causes, and both are mended.

- An answer was excused only by those that shared the link with it at that moment. So one that was mostly here became overdue when the others ended. In a backlog it now keeps its longest excuse (`fetch.TestAnAnswerInABacklogIsNotOverdueBecauseTheOthersHaveEnded`).
- A link counted as full from half of its estimate, and the estimate of a full link often doubles. It now does from a third (`fetch.TestAFullLinkWhoseEstimateHasDoubledCarriesNoCopies`).

On 24 seeds, all 96 runs then reached the tip in time, in 119 to 145 s. In 13 of them one answer was still taken for overdue, which the test forbids: mostly one that the others had starved for 5 s, or a small one at the end.
So the test can still fail when its draws change. It has not been altered. The outside check's `herd` was not run again.
A second reviewer read the bound on junk and these two changes, and found nothing.
