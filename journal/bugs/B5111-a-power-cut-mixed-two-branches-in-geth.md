# B5111. A power cut soon after an unwind broke every geth

**Fixed.** A block that geth knows only by its number does not count as one that it has.

## How it showed

A model, as a tester, found `t-evm/01` on real processes. Three signers unwound 12 blocks, and the power failed 25 s later. No signer built again, and the endpoint refused all reads, until each geth's data was deleted.

## Cause

geth syncs its freezer, which has the final blocks, without first syncing its other files. After the cut the freezer had the new branch's first blocks, with no state and no index by hash, and the rest had the old branch.
Signers and followers compared blocks by number. So they took the last frozen one for shared, and tried to build on it for ever.

## Fix

`executedAt` also asks for the block by its hash. The shared block is then the fork, and geth executes the frozen blocks when it is given them again. The script passes.

Holding back finality until geth's files are surely on disk would have avoided the mixture, but `finalized` would then trail by minutes after each reorg.

## Test

`TestGethFollowsAgainThoughOnlyItsFreezerHasTheNewBranch` in `examples/ethereum`, for the follower. Only the script holds the signer's use of it.

## Cost

One more call for each block that is compared after a start or a reorg.
