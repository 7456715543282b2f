# B1901. A backlog of removed transactions held up wallets' resends for 30 s

## How it showed

Report `t-clients/03` of the fourth search. Found by a tester (a model) of the Ethereum connectors. After a reorg of 10,500 transfers of other providers, payments that the sequencer lost landed after 24 to 36 s, and not 3 to 6. This came with the fix of B1780, and was never released.

## Cause

A round waited until each sender's whole backlog had passed the node's limit of 100 a second, or for 30 s.

## Fix

Transactions that no wallet gave to this run get 3 s of a round for the client's pool ([0.5 s at first](B1972-slow-refill.md)), and 1.5 s for the sequencer (`engineapi/share.go`). The next round goes on where that stopped. Rounds begin every 3 s, with at least 1.5 s between them, so the node's limit has room for wallets' transactions, which go first.

## Tests

`TestARoundDoesNotWaitForAllThatAReorgHasRemovedAndTheNextGoesOn`, which was seen to fail without the fix. In the report's script the payments now landed after 7 and 6 s.

## Cost

Such a backlog was sent at about 75 a second on busy cores, and reaches the client's pool over several rounds. A sender's new transactions wait for it only during each round's share.
