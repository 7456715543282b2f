# A trial of a node's health and its keys

A tester (a model) that wrote none of [the health rules](health.md) or [the handling of void signatures](void-signatures.md) tried both on real processes, on one busy machine, with a lone signer. Each row ran once or twice. Groups and slow commits were simulated.

## What broke

[B3220](bugs/B3220-void-copy-stops-a-group.md), [B3221](bugs/B3221-mistaken-keys-go-unnamed.md), [B3222](bugs/B3222-blocks-relayed-to-muted-peers.md), [B3223](bugs/B3223-stranger-raises-old-genesis.md), [B3224](bugs/B3224-stopped-chain-asks-for-proofs.md) and [B3225](bugs/B3225-signer-clock-blamed-without-a-state.md). None lost data or gave a wrong answer. An archive that once pruned now has the finding `partial-archive`.

## What held

| Trial | Result |
|---|---|
| Every fsync hangs for 90 s, or every `pread` and `pwrite` for 30 s | The node refused throughout once it was far behind, named the disk, and was ready within a second of the end |
| A withheld chain beside commits of 0.3, 0.6, 1 and 3 s (simulated) | The refusal lapsed after 10, 11, 38 and 96 s |
| The signer's clock 10 s behind, or a node's 12 s ahead, with `--max-head-age 8s` | 0 of 3,045 and 0 of 1,176 polls were unready. Each clock was named. A node drew a nonce every 4 s |
| The chain then stops | All 1,232 polls were unready, from 8 s on. No proof excused that |
| `maxFinalAge` of 20 s, and no certificate | Stale on time, also after a restart. The signer restarted, and its watcher ended it in 0.1 s |
| The runbook for a rotation on nine nodes, two of `28fb20fa`, with four late | No ban. Updated nodes stayed within 0.1 s of the signer's. Late ones refused at block N − 1, said `old-genesis`, and came back with the file |
| The old key signs on, and a late node has one honest peer | `old-genesis` was a problem while its head moved. It refused 0.2 s after finality went on |
| About 200 final headers signed again: an archive, a pruning node, a directory of `28fb20fa`, and two snapshot bases | All were mended from one peer of `28fb20fa`. None of 808 headers then served was void, and five new nodes of `28fb20fa` synced from them with no ban. An export was refused until then, and so was the import of an earlier one |
| The same on a chain that moved at 9,000,000, and in a lone signer's journal | The node was mended, and the signer went on from the true block |
| A mistaken file on 13 nodes and a signer, with kills, `db check --repair`, a checkpoint or a deleted state meanwhile | All refused reads. With the right file and no peer each had its head back, and `db check` found nothing |

By reading, a replayed or withheld proof excuses nothing: it counts from its nonce, and only once the head meets it. No hostile peer was run.

## What is left

- While it waits for its finalized block's signature, a node gives block 0 as `latest` and `finalized`, as for any lost final header. `db check` calls void headers damaged.
- A liar that lists other keys can raise `old-genesis`, and is muted for a bad certificate where others are banned. Its signature checks share the rate of all claims.
- Proofs go by the monotonic clock. A machine that is suspended just after one can pass for fresh until `--max-head-age` of running time has gone by. That was not tried.
- `tessel_status` waits while the event loop hangs. `/readyz` and `doctor` do not.

## The changed tests

The rewritten tests of muting, of dates, of a retired key and of P76 are as strict as before, given the new promises. The deleted test of a lapse on a hung disk held the opposite of today's promise.
Two gaps are closed: the test of a stopped chain used a block with no lag, and nothing held that a refusal still lapses on a slow disk.
