# A real chain on top

Until [the Ethereum example](../examples/ethereum), every block that Tessel had carried came from a generator of our own. The question was whether somebody else's
engine could drive it through the public packages alone. It could: the part that joins the two, `rollup.go`, is about 130 lines.

## Choices

These were decided by reading go-ethereum, not by measurement.

| Question | Chosen | Against |
|---|---|---|
| How much of go-ethereum | The whole `eth` service, in memory, driven by its simulated beacon | A bare `core.BlockChain` is smaller, but we would have written the pool, the block builder, receipts and the sending RPC ourselves |
| Where the genesis state goes | Tessel's block n + 1 carries Ethereum's block n | Merged into block 1, the numbers would match, but the state at Ethereum's block 0 could not be read. A state in Tessel's block 0 would change the genesis format |
| The key of a slot | Its Keccak hash | The plain slot would allow subscribing to a range, but the hook does not always know it (below) |
| The key of code | The address | By hash, equal code is stored once, but `eth_getCode` is then two reads, which must name one block |
| A reorg | One block, heavier than all that it replaces | As many blocks as were removed would keep the block number from falling. A shorter, heavier branch is the harder case for nodes |

## What was not expected

- **The hook names slots in two ways, and does not say which.** They are hashed before Cancun and in the genesis state, and plain afterwards.
- **The conformance chain does not show that.** We expected it to, since it crosses Cancun. With the rule for blocks before Cancun taken out, it still ended in its `headstate.json`;
  and with the rule for the genesis taken out, every test of that time passed. Each now has a small test that fails without it.
- **Deleted code is not among the changes of code.** It has to be inferred from the account.
- **The pool sends again what a reorg took back**, as Ethereum should. The example clears it, so that the effect can be seen.
- **The newest go-ethereum cannot share a program with the node.** 1.17.11 and 1.17.12 need `webtransport-go` 0.11, which does not build with our `quic-go` 0.64, and libp2p asks for 0.13, whose API differs.
  We tried 0.11.1 and 0.12.0 by `replace`, and then held go-ethereum at 1.17.10. An embedder inherits our `quic-go`; a sequencer in a process of its own, on `client` and `sequencer`, links none, and so could `replace` it with an older one. That was not tried.

## What was awkward

Reading one key took an `api.Query` and a pointer to unwrap, so `client.Client` now has `Get`. Two things were left. `*node.Node` is not a `sequencer.Node`, so a sequencer
talks to its node through a port even within one process; that is how it should be deployed anyway. And finality takes three calls (sign, submit, tell the sequencer), because in a real rollup the first two are another machine's.

## Result

After the 600 blocks of the conformance chain, three nodes hold its 48 accounts and 1,814 slots, and their state root shows that they hold nothing else.
That is a test of correctness on loopback. Nothing was measured about speed on Ethereum's blocks here.
