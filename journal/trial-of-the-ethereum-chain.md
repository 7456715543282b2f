# Trial of `tessel-signer` and `tessel-engine`

The tester was a model that had written neither. All runs were of real processes with geth 1.17.10, on three cores of a machine whose load was 75 to 180. Each was made once, except the storms.

## Found

| | |
|---|---|
| [B3912](bugs/B3912-overtaken-by-over-64.md) | Its fix was a flag. The signers now keep what they have accepted. The tester's first version brought back a payment that a reorg had dropped, which two tests of the example caught |
| [B4110](bugs/B4110-snap-sync-of-a-short-chain.md) | `--client-sync` on a young chain left geth stuck |
| [B4111](bugs/B4111-a-leaders-source-that-stops.md) | With `--from`, one stalled source stopped a group |
| [B4112](bugs/B4112-a-trailing-watcher-stops.md) | `finalize --trail` stopped for good at a late client |
| [B4113](bugs/B4113-the-inbox-takes-a-signers-memory.md) | 500 callers took 1 GB of a signer's memory |
| [B4114](bugs/B4114-the-guide-starts-nodes-with-no-address.md) | The guide raced with its first node |

A file given as `--dir` ended the signer with 1 and no name. It now gives 78, as a node does.

## Held

| Tried | Result |
|---|---|
| The guide, then each signer restarted in turn, an unwind, and a new key by a record | as written |
| Five signers: two machines killed with the leader, and an unwind while they were down | all 138 transactions were in blocks |
| A forced certificate for a branch that had been unwound | the signers and the provider went over to it, and all 238 were in blocks |
| Geths that prune behind all three signers, and an unwind of 140 | all 677 were in blocks. When the leader's then crashed, the group went on. That geth stayed stuck, as [the provider's page](../docs/execution-clients.md#a-geth-that-prunes-its-states) warns, and the signer's log said to restart it |
| A frozen geth, with a read each second on one WebSocket | all 22 were refused, the slowest after 5.5 s |
| Requests near 5 MiB | over HTTP, one within 100 to 200 bytes of the limit gets `-32005`, since the witness shares geth's limit. A WebSocket takes all of it |
| Keys in URLs, and the JWT secret | in no log |
| `tessel-engine` of `28fb20fa` with today's nodes and signers | it followed blocks, a reorg and finality |
| `go install` from a local git URL | all three programs. `node`, `client`, `sequencer` and `tessel` import nothing of go-ethereum, and the changelog has the step for importers of `engineapi` |

## The storm

With geth's default pool, often two storms at once on the three cores, 7 of the first 11 runs were clean, at 126 to 334 a second. The other four failed for a fault of the test, below, and none lost a transaction.
Since that was mended, 16 of 16 have been clean, at 204 to 361 a second, and so short of the 500 that was offered. CI asks for 30, so it is not there yet: add its name to `addEVM` in `lab/ci/lanes.go`.

The test was changed in three ways. No rate, time, seed or limit was, except that a refused unwind has three tries where it had two.

- It looked up only the removed blocks that its indexer had read. Starved, that fell behind the wallets, so the judge called their receipts false. In each of the four failed runs the block that was checked is in the signers' geths' logs, above the unwind. It now looks up every block that any receipt names, and their removed parents.
- The judge took the new branch as shown when the indexer had read it. A wallet's receipt now counts too, which is stricter.
- The unwind waits until it would remove a transaction, and finds out whether one in doubt took place. Those cases were found by reading.

## The developers' changed tests

All are as strict as before, with two exceptions whose subjects have gone: the members' shared secret, whose place a test of a stranger's key has taken, and `tessel-engine`'s own parser of addresses.

## Left

- A transaction whose tip is under geth's `--miner.gasprice`, 0.001 gwei by default, gets a hash and no block, and is given up after 3 hours. The signer cannot read that setting, nor `--txpool.nolocals`.
- [B3930](bugs/B3930-reorg-below-a-synced-state.md) is still open.
- Not tried: sources that are on different branches, peers that vanish amid a snap sync, a head that somebody else moves, slow disks and power cuts, op-geth, the unit files and the image. The checks within a read were only read, and no wrong answer was found in them.
