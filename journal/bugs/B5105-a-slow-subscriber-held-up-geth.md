# B5105. One slow subscriber kept geth behind, and a refused poll emptied a filter

**Fixed.** `tessel-engine` always takes geth's notifications at once, and a wallet that cannot be given everything loses its stream.

## How it showed

A model, as a tester, found all three on real processes.

- `evm/01`: one wallet read its logs at half their pace. geth fell 26 blocks behind, and 59 of another wallet's 110 reads were refused.
- `evm/07`: geth stalled for 8 s, and a poll got `-32001`. The filter lived on, without 4 of 6 logs.
- `reports/01`: `eth_newBlockFilter` failed if it had `"params": []`.

## Cause

geth takes no block until each subscription has taken its logs, and the proxy passed the wallet's pace on. A poll that had been given up was still carried out. The ids of filters were rewritten in every method whose name has "Filter".

## Fix

Subscriptions have a second socket to geth, which is read into a queue. When one queue has 32 MiB, or all have 128, the longest ends and its wallet is closed with 1013. Replies stay on the first socket, so a large one closes nothing.
The proxy lists the filters that it has made, and polls no other. One whose reply may have been lost leaves the list. Ids are no longer rewritten.

All the scripts pass; `reports/01` has none.

## Test

`TestASubscriberThatDoesNotReadHoldsUpNoClientAndLosesItsSocket`, `TestWhenAllQueuesAreFullTheLongestEnds`, `TestAFilterEndsIfAPollMayHaveEmptiedItUnseen` and "a filter of blocks" in `TestEachCallGoesToTheNodeOrToTheClientOrNowhere`, all in `engineapi`.

## Cost

Up to 128 MiB, and one more socket for each subscriber. Filters of blocks now end at a restart of `tessel-engine`, as those of logs did. It remembers 262,144 filters.
