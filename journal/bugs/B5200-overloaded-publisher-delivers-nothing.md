# B5200. A publisher that was too thin for its chunks delivered no block at all

**Fixed.** It now sends each block once and in order. B5201, B5202 and B5209 are what is left.

## How it showed

Reports `net/08` and `net/09`, found by a model, as a tester, on real processes. Both break P42.

- `net/08`: behind an uplink of 0.79 times the chain's rate, the publisher sent the bytes of 46 blocks, and no node gained one.
- `net/09`: with blocks of 17.5 KB behind 1.68 times their rate, every node stopped for good, with no fault.

## Cause

The publisher dealt 38 stripes of every segment, which is 1.3 times the chain's rate with full blocks, and 1.85 times at 17.5 KB. Its queue dropped each chunk at the same age, so every block lost a part.
Those chunks go before all answers, so no block was ever mended. Stopping the dealing is not enough: nodes then ask for random blocks, several get the same one, and the answers share the link.

## Fix

A publisher whose queue keeps growing deals no new block (`relay/overload.go`). Its server sends each block once, the oldest first, to peers in turn (`serve/overload.go`), and nodes ask it in order.
It deals again once the chunks fit and the backlog has left. `doctor` says `overloaded-publisher`, there and at the other nodes. [The design](../overloaded-publisher.md) has the sweep, and what was tried.

With the scripts, on real processes: in `net/08` the last head gains 45 blocks of the 48 that were sent, and in `net/09` all nodes stay within about a second.

## Tests

`steady.TestHeadsAdvanceAtThePaceOfAPublisherThatIsTooThinForTheChain` and `steady.TestNodesStayAtTheTipBehindAPublisherThatIsTooThinForChunks` hold four cases of the sweep, which gained next to nothing without the fix. `serve/overload_test.go` holds the server's rules.

## Cost

While it does not deal, lag is 1 to 5 s among 12 nodes with wide uplinks, and 15 to 20 s among 36 with 20 Mbit/s up. All of that is simulated. Offers have two new fields, which older nodes skip.
Peers that keep what they fetch can delay a block by three copies and 45 s. The offer's `overloaded` is only a claim, and makes its sender less likely to be asked.
