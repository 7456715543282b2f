# B4072. Each lost packet of a small block held up all the nodes below it

**Fixed.** Where links have room, a small segment comes whole from two parents.

## How it showed

World 6610300 has room, and blocks of 10 KB on paths that lose 1.4%. Its p99 was 1.2 s, against a limit of 0.5. A tester (a model) traced it in the simulator.

## Cause

Nodes on thin uplinks take small segments whole, and so did many wide ones. A whole segment had one parent, and no spare. It is eight packets, so it often waited for a repeat at some hop.

## Fix

`spareFor` gives each turn a second parent, whose uplink could carry its load four times. A node does without if the chunks would take a quarter of its downlink, or if it shares a crowded link.

| Simulated, on 60 nodes, one draw each | p99, ms | Copies |
|---|--:|--:|
| Before | 592 | 2.2 |
| Wide nodes go back to chunks sooner | 419 | 2.4 |
| Nobody takes segments whole, which thin networks need | 285 | 2.9 |
| Any second parent | 313 | 2.8 |
| **A second parent with room** | 311 | 2.7 |

The whole world then had 412 ms, and passed.

## Tests

`relay.TestASmallSegmentComesFromASecondParentOnlyWhereLinksHaveRoom`.

## Cost

One more copy of each segment of up to 16 KiB, at those nodes, whether or not paths lose packets. Parents of `28fb20fa` serve it, as no message has changed.
