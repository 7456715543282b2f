# B1710. Two slow honest peers kept a fast one unasked for two minutes

## How it showed

Found by a tester (a model) of the rule for copies of [B380](B380-upkeep-on-a-slow-downlink.md), on real processes at `94f6ba02`, with no liar. It broke promise 42. No release had it.

A node with a wide, empty downlink lacked a block of 1 MB, and asked two peers that reached it at 32 kbit/s. A fast peer joined 4 s later. The table has the seconds from then until the node had the block.

| | Before the rule (`d4c0286c`) | With it | Now, in one run each |
|---|---|---|---|
| An upload keeps 900 ms of queue on the node's uplink | 11 | 128 | 5 |
| The fast peer is 900 ms away | 6 | 68 | 10 |
| It is 100 ms away, with up to 300 ms of jitter | 18 | 59 | 4 |

Over TCP a near peer went unasked too: three runs of seven took a minute. Six of six now take under 25 s.

## Cause

While two copies of a block came slowly, the node took its downlink for full, and asked no third peer for two minutes.
Only a fast download, which the rule itself prevented, or three prompt replies in a row showed otherwise. But a reply is also late on a long path, or behind a busy uplink.
And prompt replies were believed for 2 s, while the node might look at them only every 3 s.

## Fix

The rule is undone.

Tried first: keep it, but allow one trial of another peer at a time. The new test then passed. But on 32 and 48 kbit/s with UDP, a block of 300 KB again did not cross in five minutes (simulated), which is what the rule was for.

## Tests

`fetch.TestSlowPeersDoNotKeepAFastOneOnAJitteryPathUnasked` allows 30 s. All three of its cases failed with the rule, even that without jitter. They now take 13 to 19 s (simulated).

## Cost

On 64 kbit/s or less, copies can again keep a large block from arriving. `fetch.TestCopiesDoNotKeepABlockFromCrossingAVeryThinLink` is as it was before the rule, and expected to fail, under B380. No message has changed.
