# B5800. A node that was short of CPU took each late block twice

## How it showed

A model, as a tester, starved real nodes amid a reorg, and left it as a lead under `herd`. A late node stayed subscribed, and also fetched each block that was not whole 4 s after its header. The publisher sent up to 18 copies.

## Cause

That deadline is a defence against parents that drip chunks. It was put off on a full downlink, where a second copy cannot help, but not on a starved processor, where it cannot either.

## Fix

The relay takes its processor to be short while its own ticks come 10 ms late on average, and then does not fetch a block that is still coming. [The journal](../starved-relays.md) has the figures.

## Tests

`relay.TestANodeThatIsShortOfProcessorTimeDoesNotFetchABlockThatIsStillComing`. It also holds that one long pause is no shortage.

## Cost

Parents that drip can hold up a starved node's block for 8 s, or for 20 s in a backlog, where it was 4 s. They could already do so to any node by sending chunks at the chain's rate. A block that stops coming is still fetched after 2 s.
