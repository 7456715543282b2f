# B4070. A site that started into large blocks fetched each many times over, and never went live

**Fixed.** World 8400094 [still has other faults](B39-sites.md). Nodes that should leave a shared link to others withdraw the answers that crawl across it.

## How it showed

In world 8400094, 38 nodes share 14 Mbit/s, and the chain begins with six blocks of 813 KB. None was live after 103 s. A tester (a model) traced it in the simulator, as `scenarios/stalls/site-starts-into-large-blocks.yaml`.

## Cause

The long [toll](B39-sites.md) had been suspected, but the link was not idle. After 80 s it carried 233 requests for five blocks, at 2 to 9 KB/s each.

1. The site asks before it sees the link. Later, idle paths look clear, and a node asks five such peers at once.
2. The toll held back only new requests. Those that were open stayed, and left the widest node, which should fetch for all, as slow as the rest.
3. The ranking by uplink held only while the *relay* was late. Once that brought new blocks on time, the toll fell to nothing, and all 38 asked for the same old block, up to four times each.

## Fix

`leaveLink` withdraws an answer that would need over 30 s more, if its peer's toll is over 3 s. One that was asked for in a turn is kept. The ranking now also holds while the fetcher lacks a recent block.

| Simulated | The last node reaches the tip |
|---|---|
| Before, with the publisher on 9 Mbit/s | never, in 103 s |
| Withdrawing alone, at 10 s | after 66 s, and one node of another draw after 100 |
| With the ranking | 35, 17 and 38 s, in three draws |
| **Both, at 30 s** | 39, 38 and 39 s |

**The limit of 10 s helped liars.** In `false-imports` they claim wider uplinks, so honest nodes withdrew answers that were slow but of use.

| p99 in seconds, on seeds 1, 2, 3, 5 and 6 | |
|---|---|
| No rule | 15, 7, 5, 10, 5 |
| 10 s | 28, 29, 5, 8, 19 |
| **30 s** | 7, 7, 5, 10, 6 |
| 10 s, and only mates that have supplied chunks are ranked | 7, 8, 7, 9, 9 |
| 30 s, and the same | 7, 8, 7, 9, 8 |

**The whole world is much slower than that.** In two draws of three nearly all of its site arrived, after up to 100 s, and in the third none did. That is open, as [B39](B39-sites.md#attempts-at-96fdad9a).

The wait itself still grows with a block's size. It is bounded by the turns, which begin after a minute and twice the toll.

## Tests

`steady.TestASiteThatStartsIntoLargeBlocksReachesTheTip` has the case. The rules are in the `toll_test.go` of `fetch` and of `relay`.

## Cost

The bytes of a withdrawn answer are lost. Neighbours that lie about their uplinks can have a node withdraw answers that need over 30 s, until its turns begin.
