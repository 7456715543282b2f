# B5104. Cheap or large transactions shut out those that paid, and geth's settings decided which got a block

**Fixed.** Room is shared by sender and by tip, bytes go to those that pay most for them, and the signer has the last word on each block.

## How it showed

A model, as a tester, found `evm/02` and the blob transaction on real processes. The journal had admitted K14 and K15.

- `evm/02`: 516 transactions of one account bid exactly the base fee. No block took them, they cost nothing, and every other was refused.
- K14: eight large transactions filled each block's bytes with a third of its gas target, so the base fee never rose against them.
- K15: with geth's default `--miner.gasprice`, a low tip got a hash and no block. Without `--txpool.nolocals`, a cancelled payment could come back.
- `v-evm/01`, in the first fix: free replacements grew to 96% of the room. It is now counted in whole KiB, and reserved.
- `v-evm/07`, in the first fix too: large bids whose senders had drained their accounts won all of a block's bytes, and then failed. 14 blocks were empty. Balances are now checked first, and the block is chosen again if any fails.
- A blob transaction that was sent to a signer's own geth failed every build.

## Cause

geth's pool alone chose a block's transactions, by rules and settings that the signer could not see. The room's second half was open to anything that bid the base fee.

## Fix

The pool only proposes a block. The signer takes out blob transactions and what has been dropped or replaced, and adds what it keeps that is overdue. So a low tip gets its block, and a cancellation holds, with geth's defaults. If bytes are scarce, it chooses by the tip for each byte.
One sender gets an eighth of the room for what no block can take. From half of the room on, the lowest tip doubles 64 times. A replacement that is no larger needs no room.

The script of `evm/02` passes: blocks now take those transactions, and they pay.

One use of `--txpool.nolocals` remains: [B5112](B5112-geth-offers-what-was-given-up.md).

## Test

In `engineapi`: `TestABidThatPaysGetsInThoughCheaperOnesHaveTakenAllThatTheyCan`, `TestTransactionsThatNoBlockCanTakeLeaveRoomForTheOthers`, `TestFreeTransactionsGetNoMoreRoomByComingAtOnce` and `TestAReplacementNeedsNoRoomButMustOutbidWhatIsKept`.
In `examples/ethereum`: `TestLargeBidsThatCannotBePaidForWinNoBytes`, `TestLargeTransactionsDoNotCrowdOutOneThatPaysMoreForEachByte`, `TestATransactionWhoseTipIsUnderTheClientsLowestGetsABlock` and `TestABlobTransactionInThePoolStopsNoBlock`.

## Cost

A load with tips of 1 gwei can use 73% of the room, and one with tips of 1 wei half. `--miner.gasprice` no longer keeps a low tip out; `--txpool.pricelimit` does. A block that is changed is built twice.
