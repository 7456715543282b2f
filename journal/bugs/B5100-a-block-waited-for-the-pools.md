# B5100. One odd transaction, or a large pool, stopped the chain at a change of leader

**Fixed.** No block waits for a pool. What the signers keep is the record, and geth's pool is a cache of it.

## How it showed

A model, as a tester, found both on real processes.

- `evm/10`: a transaction of EIP-7702 had an authorization with a `yParity` of 2, and waited behind a gap. After the next change of leader no block came.
- `evm/03`: with 30,000 transactions waiting, a standby whose geth had restarted was not ready within 60 s, and a failover took 5.6 to 7.1 s.

## Cause

Before its first block a leader read every member's `txpool_content`, and offered its own geth all that it lacked. go-ethereum cannot decode the JSON of that transaction, which geth itself prints. A standby did the same work under a deadline of 3 s, and began again after each failure.

## Fix

[The design](../kept-is-the-record.md) has the whole rule. A new leader waits only for the saved blocks, the drops and the latest 256 KiB that a majority keeps. The rest comes in the background, with no short deadline.
The pool is read only to adopt what it alone has, and then by hash and signed bytes.

Both scripts pass. With 30,000 waiting the member was ready after 1 s, and the failover took 0.5 s (one run, on four shared cores).

## Test

`TestATransactionWhoseJSONGoEthereumCannotReadStopsNoFailoverAndNoUnwind` and `TestALeaderTakesWhatAMemberKeepsThoughOneThatHadRestartedAnsweredFirst` in `examples/ethereum`.

## Cost

A new leader may build a payment just before it learns of a cancellation that is older than those 256 KiB. Its geth begins with an empty pool, so its first block takes the transactions of at most 1,024 senders.
