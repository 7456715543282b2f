# B1080. After a crash of geth and a reorg, wallets got receipts of success for payments that were on no chain

## How it showed

Reports `rollup/01` and `spec/10`, by two testers (models). geth was killed, and the chain reorganized before it was back. With `/readyz` at 200, wallets then got the removed blocks by number, and their receipts. That broke promise 4.

## Cause

A crash takes geth's head back to its last saved state, but its indexes of numbers and transactions still reach the old head. It cleans them only when its head changes branch. The follower looked only at and below the head, and so merely extended it.

## Fix

Whenever it resumes, the follower asks for the block above the client's head. If there is one, and it is not the node's next, it chooses that block and then the head again. That is a reorg of depth one, in which geth deletes all the higher numbers and empties its cache of transactions.
Every step now ends by asking the client whether its chain ends where it should.

Choosing the highest stale block, as one report proposed, would execute the whole abandoned branch again.
The first version made that reorg even if the block was the node's. `TestFollowingResumesAfterEachSideRestarts`, which reads geth directly, then saw its head go back for no reason.

## Tests

`TestWalletsGetNothingOfABranchThatWasLeftWhileGethHadCrashed` in `examples/ethereum`, which was seen to fail without the fix.

## Cost

Two more calls to the client in each step.
