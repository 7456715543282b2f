# A signer that can be deployed

## The problem

A model tried Tessel as a new rollup team would, and could launch no EVM chain without writing Go. The signer and the watcher were libraries, and the example kept its geth in memory.
A prototype of 340 lines showed that a stock geth could build for a group. Nine transactions of 120 kB stopped it, and a starved geth gave it empty blocks.

All figures are of real processes on loopback: three signers, four nodes, four geths 1.17.10 and `tessel-engine`, with a block each second. Other work kept the machine's load near 50 on 32 cores.

## Choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| How to get a filled block | `testing_buildBlockV1`, which answers when the block is full. `Requeue` needed it already | `engine_forkchoiceUpdated` with attributes, a wait, and `engine_getPayload`. That gives an empty block until the full one is ready, and does not say which. The prototype waited 200 or 500 ms; the call takes what the block takes. It was not built again. The cost is that a client without that method cannot build |
| When the client's head moves | only to committed blocks | moving it at building, as the example does. Then a lost block's transactions must be put back by hand |
| What the signer remembers of its client | nothing. It looks for the newest block that the client and the node share | a file, which could disagree with both after a crash |
| Noticing that geth has restarted | a block filter, which ends with the process | comparing heads, which misses a quick restart |
| A block over 1 MiB | its first transactions are built again | a gas limit of 10 million, which allows 470 transfers a block |
| Checking a block before it is signed | the client executes just what followers will get, at a cost of one execution: 40 to 75 ms for 500 transactions | signing at once. geth has code for a block of its own that it cannot import, and such a block would stop every follower |
| How members know each other's pools | TLS with the member keys, on the port after the group's, and the group's own list | a shared secret in clear HTTP, and a second list that a change of members outdates |
| Signing another sequencer's blocks | `debug_getRawBlock`, byte for byte, so unknown types of transaction pass | standing between that sequencer and its client's Engine API. That would also get execution requests, which no JSON-RPC gives, but puts Tessel in the sequencer's path |

Four switches are off by default. `--alone` is, so that a member whose list is missing does not sign beside its group. `--metrics` opens a port. `--allow-isolated` is the library's.
`finalize --trail` makes blocks final that nothing has settled; without any finality the signers keep every block, and answers go stale after a day.

The watcher checks every block that a certificate would cover, with its lists against its Ethereum header. The settled hash vouches for its Ethereum ancestors, but a signer could have carried others below it.

## The storm

[`storm.js`](../e2e/evm/storm.js) has 200 uneven senders, half in viem and half in ethers, send 12,000 transfers and ERC-20 calls at 500 a second. Meanwhile the leader's machine is killed, three or four blocks are unwound, the next leader's geth and the provider's are killed, and a new provider joins.
No wallet sends a transaction again once it has a hash. Each run's record is then doctored in 17 ways, all of which the judge must notice.

Of 44 runs on 3 cores, one [lost transactions](bugs/B3912-overtaken-by-over-64.md). [A tester's later runs](trial-of-the-ethereum-chain.md#the-storm) say why it is not in CI. `.ci/evm DIR` builds its programs, and `.ci/evm DIR storm` runs it in 45 s.

From the moment a transaction is due until an indexer has read its receipt, in ms as median and worst. Each column is one run, on 8 cores and a disk:

| After | Before the last change below | After it |
|---|---|---|
| Nothing | 797; 1,340 | 753; 1,288 |
| The leader's death | 748; 1,306 | 760; 1,298 |
| The reorg | 852; 2,205 | 783; 2,062 |
| A crash of the leader's geth | 745; 1,343 | 737; 1,335 |
| A crash of the provider's geth | 1,171; 2,445 | 1,076; 2,409 |

A hash takes 6 ms at the median. Half a second of the 0.75 is the wait for the next block, which whole-second timestamps set. Most of the rest is three executions in a row: building, checking and following.
On 3 cores, of which a starting geth takes 2 s for its KZG tables, the median is 1.0 to 1.3 s, and the worst after a crash 4 to 16 s.

| Change | Gain |
|---|---|
| Transactions go to the pool and to the other members in batches, and geth is not asked to compress | On 3 cores the storm's rate rose from 264 and 300 a second to 360. The two were not timed apart, and wallets were given four calls at once in the same step |
| The storm's viem calls leave `fetch`, and its node allows one address the whole rate | 360 to 492. The load itself had taken a core |
| After a reorg, nonces are read in one call, and blocks of removed transactions have the timestamps at which they were due, so they follow each other at once | the wait for a hash at p99 fell from 1,569 ms to 884. The worst receipt gained only 7%, which one run each cannot tell from chance |

## Wrong guesses

- That geth keeps what it answers for. It does not behind a long gap, which a retry's pause can open.
- That copying to a majority was enough. A standby whose geth restarted kept an empty pool, so [restarting all in turn lost what waited](bugs/B3911-geths-restarted-in-turn.md). It now fetches the others' pools, and is not ready until then. One that trails by over two blocks does not count as a copy.
- That following only a longer branch of another sequencer was safe and enough. A client that derives from the parent chain may never be longer, so the signers could not go over to a settled branch. Its final block now counts too.

## What stands in the way

- The worst gap left is a provider's own geth restarting, during which it rightly refuses. Two providers behind a balancer should hide that; it was not tried.
- Eight large transactions with high tips fill a block by bytes while its gas is under the target, so the base fee does not rise against them.
- Only geth has built blocks. op-geth needs a deposit in each, which is left out.
