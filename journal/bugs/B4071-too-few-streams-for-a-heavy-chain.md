# B4071. A node without UDP had too few paths for a heavy chain, and looked for no more

**Fixed.** A late node whose TCP connections are too few finds more peers, and uses them.

## How it showed

In world 8400070 the chain takes 22 Mbit/s, and paths lose 1.6%. Fifteen nodes without UDP never went live. A tester (a model) traced it in the simulator, as `scenarios/stalls/few-streams-for-a-heavy-chain.yaml`.

## Cause

Such a stream carries about a twentieth of that chain, and the nodes had 16 to 29 peers. So the relay brought half of every block, and completed hardly any.

1. A strained relay that brings half of the chain's rate stops the search for peers. The fetcher searched only when 256 blocks behind.
2. A download counted as gaining from 655 KB/s, which suits a full block every 2 s. On this chain a node then lost ground at half its pace, with twelve paths in use.
3. Stalled streams looked like a full downlink, so nodes left a relay that had begun to work.
4. They also looked like a shared link, and two such nodes bore each other out. With nobody near to fetch from, a node then paid a minute's toll for each block.

## Fix

`Fetcher.LacksPaths` is true of a late node that has only TCP connections, if at 12 KiB a round trip they carry under three copies of the chain. It then dials holders of its next block, asks up to 32 peers, and stays in a relay that works.
Gaining is measured against the chain's own rate, where that is higher. A node without UDP pays a toll on blocks only among three neighbours or more.

| Simulated, of 83 s | When each of four nodes reached the tip, s |
|---|---|
| Before | three had not |
| More peers, and the true rate | 29, 63, never, never; 21, 34, 56, never |
| And up to 32 in use while it follows | 30, 43, 55, never; 26, 34, 48, 62 |
| **And it stays in the relay** | 31, 44, 45, 66; 26, 34, 48, 62 |

With 79 nodes of the world itself, more peers alone, and those with the rule on tolls, were no better than chance: it has too few listeners to add.
At full size, one node was not live at the end. That world's uplinks are overloaded, and [it is still late](B1323-random-worlds.md).

## Tests

`steady.TestNodesWithoutUDPFindEnoughPathsForAHeavyChain`, `fetch.TestOnlyALateNodeWhoseStreamsAreTooFewForTheChainLacksPaths` and `relay.TestANodeWithoutUDPPaysATollOnlyAmongSeveralNeighbours`.

## Cost

Such a node takes up to 16 more slots at listeners, for as long as they serve it.
