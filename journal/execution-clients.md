# Feeding a stock execution client

Of 22 ordinary operations of viem and ethers, 7 worked on a node. A trial showed that a geth behind the Engine API answers the reads, but keeps a transaction to itself.
[The guide](../docs/execution-clients.md) has what was built, and the lag.
What this page says of sending transactions again has been [replaced](removed-transactions.md).

## Choices

These were decided by reading go-ethereum, not by measurement.

| Question | Chosen | Against |
|---|---|---|
| How to follow | Compare the two heads, and use the node's events only to wake up | The trial used `client.Follower`. That needs Tessel's hashes to resume, which the client does not have, so it needs a file that can disagree with the client |
| What a block carries | RLP, and then the requests | The Engine API's JSON would serve any stack, but hex halves what fits into 1 MiB |
| Transactions | A proxy in front of the client | Watching the client's pool needs no proxy, but a wallet would be told of success before the sequencer had refused |
| Finality | Fetch the final block again, once a second | A table of hashes saves the fetch, but grows while finality stalls |
| geth in CI | Its services, inside the example's tests | The `geth` program would be one more large build. It was run by hand, below |

## What was not expected

- **Any sender could have stopped every follower.** A call of the withdrawal contract makes an execution request, of which the block holds only the hash. The example now carries them.
- **After a crash, geth says `VALID` and does nothing.** It has blocks above its head, and ignores a choice of those until it has been told its own head once.
- **Below 128 blocks it has no state at hand**, and answers `ACCEPTED`. Its head must be moved back first, which it refuses beyond 32 blocks without a flag.
- **A lost transaction blocks its sender for ever**, as the client's pool still counts it in the next nonce. Hence the resending.

## Killing the real programs

One wallet sent about 15 transfers a second through the follower, for 90 s, with a block every 200 ms. Every 2 to 4 s came a `kill -9` of geth, the node or the follower, a reorg of up to 12 blocks, or a handover.
The script was not kept, and its author also wrote the follower. In no run was a balance wrong for its block, or a block that geth called final missing from the sequencer's chain.

| Faults | Accepted; in a block at the end | What it showed |
|---|---|---|
| All five | 1,385; 965 | Resending 50 in 3 s only matched the sender's rate, so a backlog presumably stayed until geth was killed. It is now 150 |
| All but geth, with that change | 1,416; 1,416 | |
| Mostly geth | 1,325; geth stuck at block 4 | Killed before it had saved any state, geth switched to snap sync, despite `--syncmode full`. Nothing in the Engine API ends that. The test had missed it, as no new block followed its crash |
| The same seed, after one clean restart of geth | 1,196; 467 | geth ended at the tip. But presumably a reorg dropped a transaction while geth lost its pool, and this wallet never went back to fill the gap |
| All five, with the first seed and all fixes | 1,312; all of them | |

## Costs

On two busy cores, the proxy added 0.8 ms to `eth_blockNumber` (1.3 against 0.5). Catching up on 68 blocks, most of 380 transfers, took 0.4 s of the follower's CPU and 9.8 s of geth's.
