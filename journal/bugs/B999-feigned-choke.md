# B999. A repeated chunk keeps nodes out of the relay for 16 minutes

**Fixed.** If for about 25 s a node heard headers and got no block, liars that repeated an old chunk could make it leave the relay for 16 minutes. It stayed at the tip by fetching, with about twice the lag.
It was seen only while blocks were of a few KB.

## How it showed

Found in [lying to the relay](../lying-to-the-relay.md), with `scenarios/attacks/feigned-choke.yaml`. For 25 s the publisher reaches only four liars. Blocks have 2 KB then, and 256 KB later.
The figures are from 30 s after the cut has healed, for seeds 1 to 3, simulated.

| | Nodes of 20 with no subscription at the end | p50, ms | p99, ms |
|---|---|---|---|
| The liars withhold | 4; 4; 0 | 88; 86; 91 | 496; 663; 153 |
| They also replay | 20; 20; 20 | 181; 184; 177 | 901; 1,267; 2,024 |
| The same at `d759740e` | not counted | 123; 124; 108 | 719; 760; 604 |

A node that was followed in a longer run, with only itself and two others cut off, came back between 16 and 17 minutes later. With blocks of 100 KB, nodes came back at once.

## Cause

`measureDownlink` takes a link for choked if no block has been saved for 20 s and anything has lately arrived on the live stream. It then takes the link to be as wide as the most that arrives.
A node that only fetches receives little more than the chain's rate, so the stream never seems to fit until `thinMemory` has passed. Why four nodes leave without the replay was not traced.

## Fix

The rule is [deleted](../last-modes.md#a-choked-downlink). Only the transport's estimate says how wide a downlink is. In the scenario, p50 over the whole run fell from 204 ms to 129.

## Tests

`TestARepeatedChunkDoesNotKeepNodesOutOfTheRelay` in `lab/steady` allows no node to be away at the end. `TestAPeerThatSendsOnlyChunksDoesNotTakeANodeOutOfTheRelay` in `fetch` allows none to leave.
