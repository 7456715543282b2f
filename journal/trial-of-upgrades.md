# A trial of upgrades

A tester (a model) who wrote none of the code tried [what a release promises](../docs/upgrading.md#what-a-release-promises) on the releases' own programs. Nothing was lost, no answer was wrong, and nobody was banned.
It found one bug, in the tests ([B4340](bugs/B4340-tests-need-a-shell-and-git.md)), and steps that the changelog lacked. [results/upgrades.md](../results/upgrades.md) has the main figures.

## The method

One small signer and watcher, on public packages only, was built on each commit. It signs a block every 100 ms with 40 writes to uneven keys, of which a fifth are deletes. It unwinds two blocks in 40, and finality trails by 40.
It prints each block's writes, from which the outside check's model works out every state and proof. The script is not kept here, since `e2e/releases` and the outside check's group jobs hold the same promises in CI. It failed, as it should, on a doctored value and on a directory that lacked one block.

Everything ran on loopback with files in memory, on two or four cores of a busy machine. A power cut is a shutdown of ext4 that flushes nothing. Runs are of `308339d6`, or of `519090a1` where marked *.

## Stored files

Each directory was copied, and opened with no peer by its own release, and then by the new program: with the old flags, with none, and once more. Every block and the certificate were compared, as were six proofs at each height that had a state, and all keys at the head and the finalized block.
The whole network then started on the new programs with no flags, and had to finalize new blocks and keep every confirmed one. The chains had about 140 blocks and 5 MB of state.

| Also tried | What happened |
|---|---|
| Cuts at ever later times of the first start, of a pruned node and of a lone signer | Nothing was lost. For `d759740e`, 9 of 26 fell amid the migration |
| 40 cuts of all three members at once, around the change of their log's format | Each time all three came back with every block. Of 20 that were probed, `28fb20fa` refused no directory after 2, two after 4, and all after 14 |
| 46,900 blocks of `28fb20fa`, opened with no flags * | The default node went on as a pruned one. The archive stayed one, and said so |
| An upgrade just after an `Unwind` of 30 blocks, with the nodes still on the old branch * | Nodes followed the new branch within three blocks, for a lone signer, a group, and a group whose old leader was killed |
| A moved chain at 9,000,000 * | Its nodes, the example's signer and its watcher carried on |

## One process at a time

Four clients asked for proofs 20 times a second. The release's `mirror` ran throughout, and ended with the model's state. No node refused unless it was restarting.

| Order | Blocks | Cores | Longest gap between confirmed blocks, ms |
|---|---|--:|--:|
| The changelog's | 30 kB | 2 | 126, and 227 * |
| The same * | 1 MB, which came only every 108 to 136 ms | 2 | 419 |
| The same | 1 MB | 4 | 384, and 399 |
| Signers first, with `HoldSegments` * | 30 kB | 2 | 177 |
| Signers first, without | 300 kB | 2 | 820 |
| A lone signer * | 30 kB | 2 | 5,299, when its node restarted, as it waits to hear its peers |

## The release's programs and manual *

- **Unchanged:** every flag, the settings files, the RPC examples and the fields of their replies, the names of metrics, the snippets of the page on moving a chain, and its devnets' directories. So are the `embed` and `mirror` examples, which compile.
- **Old programs work against new nodes:** `tessel status`, `doctor`, `peers`, `get`, `group` and `snapshot save`, the example signer, and both JavaScript clients, also beside a group that encrypts.
- **Either `tessel-engine` follows either node,** with the old flags and one geth directory. A receipt outlasted each swap.
- **These break, each with a gain and a step:** `Config.AllowRivals` and four names of `engineapi` do not compile. A watcher without a `Settler` compiles, but finality then stops, with an error that names the cure.

The changelog did not give the steps in the order in which they are taken, and had a change of `seal` and one of alerts among its news. It did not say that verifying clients must upgrade before a rules record, that a watcher's wrapper needs `Rules`, or that `wire.Watch` and `wire.Have` are gone.

## The README

In a fresh clone with only Go on the `PATH`, the devnet had all eight nodes live, and a ninth joined it. With a default route in place, no socket listened off loopback, and no packet left it.
`go test ./...` failed at first, by B4340. At `899c63b4` it passed on two cores of a busy machine in 650 s, with the modules downloaded and an empty build cache. It took 908 s of CPU.

## Not tried

A real disk, distance between the processes, 4,000 writes in a block, a group of five, a state above 5 MB, and the old Ethereum example on the new packages.
