# B3040. viem took its nonce from the follower's geth, past the proxy's count

**Fixed.** Nothing that a wallet asks is answered from the client's pool.

## How it showed

A tester (a model) listed the calls of viem 2.58's `sendTransaction`. It never asks for the pending nonce: it calls `eth_fillTransaction`, which went straight to geth. So it missed any accepted transaction that geth's pool lacked, and signed another with the same nonce.

## Cause

The proxy knew of one method that reads the pool. By geth 1.17.10's source the others are `eth_fillTransaction`, `eth_pendingTransactions`, the filter and the subscription of pending transactions, and every read at the tag `pending`, whose block geth builds from its pool.

## Fix

The first four get `-32601`, after which viem asks for the pending nonce. Filling in the nonce at the proxy would have served too, but needs each library's form of the request. In any other call a parameter that is the tag `pending` becomes `latest`.

`eth_getTransactionByHash` still looks in the pool. That has only what geth itself takes back from a shallow reorg, which the signers offer again too.

## Tests

Five cases of `TestEachCallGoesToTheNodeOrToTheClientOrNowhere`. In `.ci/wallets`, viem and ethers each send eight equal transfers without waiting for a block. With `eth_fillTransaction` passed on, viem's fails.

## Cost

viem makes three or four more calls for each transaction. The proxy decodes the parameters of each read once more.
