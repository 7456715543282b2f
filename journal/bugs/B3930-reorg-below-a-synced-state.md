# B3930. A geth that has synced from its peers cannot follow a reorg below the state that it fetched

**Open.** After `--client-sync`, a reorg that goes over 64 blocks below the head that geth was given leaves it stuck, until its data is deleted. Reads are refused meanwhile.

Kind: lesser. Promise: docs/execution-clients.md.

## How it showed

The author of `--client-sync` (a model) made reorgs of 100 blocks during and just after a snap sync. geth 1.17.10 answered each later choice of head with `missing parent`. No wallet got a wrong answer.

## Cause

geth fetches the state of the block 64 below its first target, and keeps that block when the target moves down. It then leaves snap sync for good, and has no earlier state.
The risk ends once finality has passed that block.

## Fix

None in the follower: the Engine API has no call that begins a snap sync again. Naming the final block would be safe, but peers that prune serve only their last 128 states.
The log says to delete the client's data.

## Tests

`TestAGethThatHasSyncedFollowsAReorgBelowTheStateThatItFetched` in `examples/ethereum` is expected to fail.

## Cost

A second sync.
