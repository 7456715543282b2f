# When handshakes fill a link

**Decision.** A holder of history that has to be sought again is dialled after 8 s, then 16, and at last once a minute. [Later work](upkeep.md) made handshakes cheaper, and slowed other dials too.

## The problem

A handshake is about 10 KB each way. In world 5146 the publisher has 2 Mbit/s, and in one take of five the whole network stopped for good.
Counting the dials by purpose showed why. Once the publisher was the only holder of a block, every node sought it, displaced another, and was displaced in turn:
1,502 dials for history in 80 s, and about 70 for all other purposes.

## Options

Simulated, one run each. The first two were experiments, to see what any remedy could gain. Tip lag p99.

| | World | Before | After |
|---|---|---|---|
| Handshakes that cost next to nothing (`023669a`) | 5100 | never | never |
| | 7358 | 5.2 s | 2.3 s |
| One dial a second, from 5 s after the start (`91badd3`) | 5100 | never | never |
| | 7358 | 5.0 s | 2.3 s |
| **Backing off from each holder** | 5146, take 4 | never | 27 s, with no pair missing; 154 such dials |
| | 7358, take 1 | never | never, though such dials fell from 450 to under 200 |

We had suspected that handshakes alone jam the shared bottleneck of world 5100. They are not its only cause, nor that of the collapse of 7358.

Slowing all dials when handshakes are slow was not built. The peers of an eclipsed node can make theirs as slow as they like, and would then set the pace of its escape.
Backing off from one address gives them less: to lengthen the wait for an honest holder, they must lead the node to it and have it displaced there.
