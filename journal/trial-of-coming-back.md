# A trial of coming back

A tester (a model) that wrote none of it tried [history by bytes, the skip and its race](coming-back.md), and the fixes of [B3560](bugs/B3560-useless-parts-put-off-the-salvage.md) and [B3063](bugs/B3063-unsaved-small-blocks.md). Real runs had three cores of a busy machine, and files in memory.

## Found

| Bug | The promise |
|---|---|
| [B3620](bugs/B3620-skip-on-the-peers-word.md): a skip after 10 s, on the peers' word | A node may skip only after 30 s without its block. B2021's test demanded the opposite, and the promise won |
| [B3621](bugs/B3621-archive-from-a-slow-state-file.md): an archive from a URL began at the tip | With the first state file, an archive checks and keeps every block |
| [B3622](bugs/B3622-skip-for-a-slower-state.md): a quick backlog was given up for a state that dripped | Blocks that do come are skipped only if the state is quicker |
| [B3623](bugs/B3623-extra-blocks-deleted-in-vain.md): extra blocks were deleted in vain, and in silence | The log first says what will go |
| [B3624](bugs/B3624-missed-blocks-take-the-room.md): the race could take the download's room | One honest peer is enough |
| [B3625](bugs/B3625-slow-index-holds-the-start.md): a slow index held up the start | A slow server does not hold a node beside quick peers |

All six are fixed. Reading found no way in which a given `--history`, an archive or a directory of `28fb20fa` loses blocks to the new rules.

## What held

- **Power cuts in a skip.** Four real nodes on ext4 images skipped 9 times, each after 30.5 to 39.1 s, and lost power 21 times. Each then reached the tip, passed `tessel db check`, and took back nothing that it had reported.
- **Thin links.** Real nodes past their checkpoint got blocks of 1 MB at 12 and 24 KB/s for 200 s, one every 86 and 42 s, and did not skip. `28fb20fa` began a skip on both links.
- **Flapping links.** Nor did three skip whose only peer ran for 4 s, and was then frozen for 13, 25 or 40.
- **B3560.** `storm-liars` passed 7 runs of 7. It had failed 3 of 16, so that many passes would happen by chance about one time in four.
- `returning`, `storm-away`, `storm-power-cuts` and 14 smaller jobs on skips and state files passed once each, and so did 160 seeds of the swarm.
- The marked tests of `core`, `serve` and `fetch` failed only for bugs that were listed as open. The race detector found nothing in the tests of skips, seeds and history.

## What the window of B3063 costs

Simulated, with one seed, and with the window switched off for comparison. The holders' answers were delayed to make a long path.

| Catching up | With the window, it takes |
|---|---|
| With no delay, on 10 Mbit/s or 1 Gbit/s | the same, within 8% |
| With 300 to 900 ms, on 10 Mbit/s to 1 Gbit/s | from 19% less to 19% more. Blocks of 1 and 20 KB mostly lose, by up to 4.5 s |
| With one honest peer among 20 liars, of eight kinds | from 35% less to 64% more. The worst is 13.5 s for 8.3, among liars that withhold headers |

No case starved. On 1 Gbit/s with a delay, only blocks of 1 KB were measured: with larger ones the delayed answers overflowed the send queue, with and without the window.

## The changed tests

| Test | Verdict |
|---|---|
| `TestEachStateThatIsGivenUpBuysTheNextMoreTime`, deleted | It pinned the doublings. `TestAPeerThatWithholdsBlocksGetsEverFewerStatesOutOfANode` holds their purpose, with a weaker bound: a square root, for a logarithm |
| `TestEachSnapshotThatIsGivenUpBuysTheNextMoreTime`, deleted | Nothing held its purpose. `TestASnapshotWhoseBlocksTakeMinutesIsFinishedInTheEnd` now does. Blocks that take two minutes cost 8 attempts |
| `TestAWaitThatGrowsWithTheStateIsNotBegunAgain`, deleted | No wait grows with the state now |
| `TestALargeStateIsNotGivenUpForBlocksThatAreSlowToCome` | Weaker by design: the node keeps its state only if peers deliver no other. The thin links above bear that out |
| `TestANodeJustBelowFinality…` | It lost the wait of ten minutes, which was never promised |
| `TestAReplayNeverTakesTheRoomOfASalvage` | It sees the pause first, and then all that it saw, though with a disk that is no longer full |
| The two of 64 KiB in `fetch`, deleted | The tests that remain have the same cases, and a tighter bound |

The tester changed three more. B2021's test, and the case with claims of `TestALargeStateIsSkippedAsSoonAsASmallOne…`, now allow the 30 s. The test of giving way lacks only as much room as the blocks can make.

## Left, and not tried

- A new node without room for two states gives up its download after 30 s without a block, however much it has, if peers deliver a later state. It used to wait for as long as the download had taken.
- The scaled return was not timed again. With 20 s more of waiting it would take about 97 s, where the limit is 100.
- Extra blocks and tight disks were tried only on a fake clock, since the first need over 43,200 blocks. No real disk was slow, and the long tests of `e2e` were not run.
