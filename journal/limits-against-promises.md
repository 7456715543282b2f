# The stated limits, read against the promises

[The list of promises](../lab/outside/PROMISES.md) counts where another page promises less. So a limit that it does not allow is a bug.
One reader (a model) found 43 limits in the manual and the journal at `3a3940b7`, and another read each against the list. The K numbers are in [fates.md](fates.md). Each bug's page says whether it is still open.

| Id | The limit | Verdict |
|---|---|---|
| `X1` | A release, or backups restored on a majority, can lose blocks | [B1013](bugs/B1013-majority-on-old-disks.md), [B1044](bugs/B1044-old-disks-sign-rivals.md) |
| `X2` | A power cut can cost more than 2 s of downloads | [B61](bugs/B61-unsaved-chunks.md) |
| `X3` | A repair can discard sound state | [B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md), [B1177](bugs/B1177-damage-that-costs-sound-state.md), [B1420](bugs/B1420-any-peer-cost-the-only-state.md), [B1430](bugs/B1430-state-given-up-for-a-useless-download.md), [B1432](bugs/B1432-swapped-pages-cost-the-buckets.md) |
| `X4` | A snapshot that cannot be finished is fetched again | Allowed by P43. The sample that is thrown away was never saved |
| `X5` | Headers are asked for twice after a restart | Allowed by P10, as `K63` |
| `X6`, `X7` | Without a head record, or a current journal, less is kept | Allowed by P72 and P68, as `K11` and `K9` |
| `X8` | A first state and old blocks are kept only in files, archives and slices | Allowed: P17 says what a node keeps |
| `X9` | A stopped node's save may be older than its reported finality | Allowed by P95, "a whole final state or nothing". The node loses nothing |
| `X10` | A pool's transactions, and a queued `dev_put`, can be lost | P92 promises no inclusion. The second was [B1043](bugs/B1043-queued-put-is-lost.md) |
| `X11` | A group of three stops if one is gone and one restarts | [B1014](bugs/B1014-restart-while-one-is-gone.md) |
| `X12` | A group can need its operator | [B1052](bugs/B1052-hung-program-keeps-the-lead.md). A member that has stopped counts as a crashed one under P91 |
| `X13` | A node without a checkpoint can be stuck, or replay everything | `K19`, and [B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md) |
| `X14` | A moved chain's archive waits for its operator | [B1133](bugs/B1133-archive-waits-beside-its-state-file.md). Without the file or a peer, nobody has the lost keys |
| `X15` | A bad `--snapshot`, or its absent server, stops a node | Allowed by P95, and by P49 as a bad setting |
| `X16` | A node waits for finality, or for a base's payload | Allowed by P12 and P7 |
| `X17` | On a stopped chain a restarted node refuses | Required by P24 and P72 |
| `X18` | Some halts need an empty directory or a new genesis | Required by P38. A wrong checkpoint is [B1136](bugs/B1136-wrong-checkpoint-costs-the-directory.md) |
| `X19` | The honest peer must hold the data | The contract's own words |
| `X20` | Crowds and very slow links hold a node back | [B310](bugs/B310-appointments-with-a-stranger.md), [B141](bugs/B141-asked-crowd.md), [B1267](bugs/B1267-crowd-at-the-only-peer.md), [B380](bugs/B380-upkeep-on-a-slow-downlink.md) |
| `X21` | Thin and shared links fall behind | Each is [an open bug](open.md#open-bugs), or has been fixed |
| `X22` | Some attacks are not defended | [B1261](bugs/B1261-liar-at-the-same-address.md), [B1272](bugs/B1272-one-subnet-stalls-all-handshakes.md), and `K36`, which was not reproduced |
| `X23` | A failover on thin links misses its target | A goal of speed, and no promise |
| `X24` to `X26` | A node may answer while behind, or as stale, and serves headers in any state | Allowed by P25, P24 and P29 |
| `X27` | Wallets read a client that is behind | [B1081](bugs/B1081-wallets-read-a-client-that-has-restarted.md) |
| `X28` | The example's sequencer port shows blocks before they commit | No promise covers that port. N129, and promises 3 and 4, are for its gateways and followers |
| `X29` | A retired key proves freshness | [B1122](bugs/B1122-retired-key-proves-freshness.md) |
| `X30` | Verifiers cannot prove that a block is the newest | Allowed by P62, as `K13` |
| `X31`, `X32` | Nodes execute nothing, and skipped blocks rest on finality | The contract's own words, and P7 |
| `X33` | A checkpoint can be forgotten, and a halt can end | Allowed by P69, P76 and P87 |
| `X34` | A first state needs a height from 1 to 2^52 | [B1769](bugs/B1769-no-state-at-height-0.md) |
| `X35` | A scan can be ended | [B1542](bugs/B1542-scan-ends-after-a-day.md). P96 names the disk, and a restart gives the error that it allows |
| `X36` | A transaction can be delivered twice | [B1085](bugs/B1085-balancer-delivers-twice.md). `tessel-engine` resends as a caller, which P92 does not limit |
| `X37`, `X38` | Methods have changed, and an upgrade has an order | The contract allows that with a step in the changelog, which has them |
| `X39` | The bound on memory can be passed | [B931](bugs/B931-headers-beside-a-crowd.md), [B1760](bugs/B1760-siege-passes-the-memory-bound.md) |
| `X40` | Disk grows while finality stalls, or a scan lasts | Allowed by P17 and P96, as `K26` and `K31` |
| `X41` | Further refusals | [B1233](bugs/B1233-refusal-when-finality-jumps.md). The others fall under P7 and P12 |
| `X42` | Callers and hostile peers together delay blocks | Allowed by P59, as the node stays at the tip |
| `X43` | Large states and several platforms are untried | Untried, and the README says so |
