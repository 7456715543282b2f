# B58. Repairs of the state discarded what was sound

**Fixed**, by a new store and [one way to repair it](../one-repair.md). The manifest is kept four times, so `TestAStateThatHasLostBothCopiesOfItsCheckpointKeepsItsBuckets` and the outside check's `both-checkpoints` pass.
A repair is in place, so it needs neither room for a copy nor hard links. [The manual](../../docs/storage.md#a-damaged-state) lists what still costs more than was damaged.
The cases of a pruned node without a checkpoint, also with a lost file of buckets or a lost `blocks/`, are [B1127](B1127-pruned-node-replays-for-one-bucket.md), which is partly open and has their tests.

The rest of this page is about the earlier store, whose code and many of whose tests are gone.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A lost `checkpoint` or undo file cost the whole tree, and a lost `.tree` file 25 times its size. An archive replayed everything for one bad bit. Nothing was salvaged with under 1 GiB free, or without hard links.
One damaged value, or one block that came 35 s late, cost a whole unfinished snapshot, and a damaged `incoming/` was deleted unreported.
A pruned node without a checkpoint dropped a state that was 99.95% sound, so that a checkpoint given later had to fetch all of it.

## Cause

Salvage kept only what it could reach from the one checkpoint, at a block that was already final, and only for a node that would otherwise fetch it. It copied everything, and deleted the damaged state before it knew that the copy would be of use.
A snapshot waited 30 s for a block, however much it had to lose.

## Fix

[state-salvage.md](../state-salvage.md) has the designs.

- The checkpoint is kept twice, and either is written again from the other.
- What cannot be read is mended from older records and saved diffs. Its hash, and then the signed root, must prove it. Giving up only the lost buckets was tried first, and still cost 5.6 MB for a file of 0.4.
- A node with all its blocks copies and mends too, if the damaged state had itself been replayed from block 0. Its base stays, with or without a checkpoint. It replays only if nothing is sound.
- Such a node imports the parts that it could not mend as they were at block 0, which is empty. Rolling forward then fills them from the saved diffs, in one pass and with no bound on their size, and the last root proves them (`snapshot/refill.go`).
  The sound parts are spared those writes, except after a restart in that pass. It used to replay after 16 rounds of mending, about 1.25 times `--memory`.
- A node that has pruned its blocks and has no checkpoint goes on beyond 16 rounds, for as long as it has mended every part.
- Without room for a copy, the new state shares the old files. Without hard links, the old files are renamed. With neither, an import reads them in `damaged/`, and moves them over before it ends or that directory is deleted.
- Lost parts are asked for one by one: 65,536 where 256 were, and one more for each 32 KiB that is kept. Once 65,536 are waiting, peers supply them while the salvage goes on, so the list is bounded for a state of any size.
  A fixed 65,536, fetched at the end, was tried first, and gave up 92% of a model of 256 GiB that had lost one bucket in 64. Asking peers from the 256th on was tried too: on a small disk their chunks took the room of the salvage, and doubled the download.
- A state that can be read only at its head waits for that to become final, for about as long as fetching it would take and at least 30 s.
- A damaged unfinished snapshot, also in `incoming/`, is reported, set aside and copied, as far as its own hashes hold. The signed root proves it at the end. If that fails, no block is blamed and it is not copied again.
  An earlier version kept such remains on a node without a checkpoint, and copied them for ever.
- A snapshot waits for a block at least as long as it would take to fetch again, and twice as long if it lacks at most four blocks between others.
  Ten minutes was tried first, and was too long where the peer had pruned just those blocks (seed 810003 of `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired`).
- A node without a checkpoint that must replay keeps the damaged state until replay has passed it or needs its room. Its status and its log name the `--checkpoint` that would finish the repair from it.

## What is left

**Both copies of the checkpoint.** They hold the salts of the files and the top of the tree, so without them no record has a checksum and no part has a hash. Only the root of a whole state can test a guess.
A trial took the newest record of each bucket from a scan of the log, in a model of 300 keys and 21 blocks, on 100 seeds each:

| History | Guesses that were exact |
|---|---|
| One chain, or with a reorg of the head | 100 |
| One rival block that was applied aside and lost | 30 |
| One speculation that was given up | 30 |

The records of discarded work look like any others, and a running node leaves such records. Only one key in a hundred was wrong, but one wrong key costs the whole state, so this was not kept.
A fix is possible: find the wrong parts by comparing hashes with peers' proofs, from the root down, while their finalized block moves. That is a new way to fetch a state, and has not been tried. A third copy would only move the limit.

**A part that a pruned node without a checkpoint cannot mend.** Once finality has passed its former head, no peer has that part at a block whose root it has checked, so it must replay ([why](../state-salvage.md#the-base)).

**Blocks that are lost too.** If `blocks/` is older, or is lost and the node has no checkpoint or has since imported its first blocks, the node drops the remains and replays. No fix has been tried.

**Room.** Buckets that are mended need room, and a salvage ends once under 64 MiB is free. Without hard links, a snapshot in `incoming/` cannot borrow from `state/damaged/`, and copies what fits.

## Tests

All five first cases in `internal/stages/state_repair_test.go` pass. `state_repair_test.go` and `remains_test.go` there hold each part of the fix, most with a power cut at every durable write, and `mender_test.go` and `graft_test.go` hold the state to a model.
`TestHarmedStatesAreMended` and `TestHarmedStatesShareTheirFilesOnASmallDisk` are the seeded ordeal for a node that has replayed from block 0, and for a small disk.

Three older tests were altered for the spare. `TestAStateThatIsEmptiedAtTheStartSaysWhichFileWasAtFault` and `TestADamagedCheckpointFileCostsOnlyThePagesThatItHasLost` now remove it too, or they would meet no loss.
`TestWindowsGrowWithTheStateAndShrinkToFitTheDisk` halves the checkpoint's size that stands for all its files.

The outside check's `damaged-pruned` first expected a node to reach the tip without a checkpoint or an archive, by passing over roots that it never checked. That was wrong, and it now demands block 0 as the base.
It passes, as do `repair`, `scrub-stop`, and a storm with and without power cuts. The node now mends itself in `damaged-pruned`, so that scenario no longer reaches the advice of a checkpoint; `remains_test.go` does.
The four ordeals are clean on seeds 2,260,001 to 2,261,000 and, after the last change, 2,270,001 to 2,270,500.

With real processes on a busy machine, one run each, on 126 to 173 MB of files. The figures are all the bytes that a node with a checkpoint received until it was at the tip, which took it at most 6.1 s.
An archive without one received under 0.2 MB in every case, and kept block 0 as its base.

| Harm | With room | With 90 MiB free |
|---|---|---|
| 40 flipped bits | 0.3 MB | 0.5 MB |
| `checkpoint` deleted | 0.04 MB | 0.04 MB |
| An old `.tree` file deleted | 8.5 MB, for a file of 8.2 | 0.8 MB, for a file of 1.1 |
| The newest deleted | 0.1 MB, for a file of 2.4 | 47 MB, for a file of 4.9: the mended buckets did not fit |

`TestAnArchiveMendsALossOfMoreThanItsMemory` and `TestAStateIsSalvagedWithNeitherRoomForACopyNorHardLinks` failed, and pass. `salvage_test.go` and `borrow_test.go` cut the power at every durable write of those two repairs, and `TestHarmedStatesBorrowTheirFilesWithoutHardLinks` is one more ordeal.
`snapshot.TestANodeThatCanOnlyMendGoesOnUntilItLosesAPart` holds the further rounds. In one run of the stages, a pruned node without a checkpoint that had lost 290 MB stood still without them, and with them reached its head with no block applied.

Two tests had demanded the replay, and now demand that at most ten blocks are applied. Their harm and their checks of the state are as before: `TestAnArchiveKeepsWhatIsSoundThoughADiffThatItNeedsIsDamagedToo` and `TestAnArchiveThatCannotMendManyPartsBuildsThemFromItsBlocks`.
[The last review](#refilling-further-rounds-and-borrowing) covers these three fixes and those two tests.
The ordeals ran on seeds 3,700,001 to 3,700,150 and, after the last change, 3,710,001 to 3,710,250. Two seeds failed, as they do without these fixes: see [B371](B371-damaged-state-below-finality.md). A storm with power cuts and 63 harms to disks broke no promise (seed 373).

## Cost

The format of `state/` is 6. Each checkpoint is written twice, with one more fsync. By arithmetic that is up to a fifth more writing of the state, and the checkpoint's size again on disk; its effect on tip lag was not measured. A start reads both files once more. A bucket's record has 6 more bytes.

Mending reads the damaged state again, and may read every saved diff. It holds half of the state's share of `--memory`, and at least 32 MiB. A state that shares its files goes on using those that have failed, until cleaning reaches them.
After a lost undo file the node may refuse queries for the length of its wait before it asks any peer or replays. A snapshot whose blocks really are pruned may be begun again later: by about the time that it took, and at most two hours.
`damaged/` takes disk during a replay. A node that has replayed no block yet copies it again at each start.

Filling lost parts from the diffs reads and checks every saved block once. Each further round of mending reads the damaged state and the saved diffs again, which on a large state may take days; neither was measured.
While files are borrowed, deleting `damaged/` by hand costs the unfinished repair.

## Review

Someone who did not write the fix read it and aimed tests at it.

- **Broken, and fixed:** a stale or foreign `checkpoint` was written over the sound spare ([B255](B255-stale-checkpoint-over-its-spare.md)).
- **By reading, and changed:** mending held up to 128 MiB under any `--memory`. No run was seen to exceed the bound. It now follows the budget (`TestAMenderTakesOnAsMuchAsTheBudgetAllows`).
- **Read, and nothing found:** sharing files beside trimming, cleaning and checkpoints, and bad sectors in shared files; whether a node with all its blocks vouches for roots that no state had checked.
- **Tried, and held:** a new rule, together with a lost undo file and a damaged block that breaks the rule (`TestRemainsDoNotVouchForABlockThatANewRuleCouldNotJudge`).
- **Altered tests.** The two that now remove the spare would meet no loss otherwise, and assert what they did. `TestWindowsGrowWithTheStateAndShrinkToFitTheDisk` gives the plan the same size as before, since that now counts two files.
  `TestHarmedStatesAreSalvaged` draws the same settings in the same order. All four are as strict.

The reviewer also wrote the fetching of lost parts during a salvage. While that goes on, a snapshot waits for a block as long as the whole damaged state is worth, shared files are not cleaned, and the remains go if the disk fills.
`salvage_test.go` holds it through a restart, a power cut, shared files and a full disk. `TestBugScatteredLossesInAStateOf256GiBCostOnlyThemselves` has lost its mark; its model now has peers supply the parts, and its limit is unchanged. No real state of that size was tried.

Its seeded ordeal, in which one to three lost parts count as many, is clean on seeds 2,550,001 to 2,550,400.

With real processes, one peer and `--memory 32MiB`, 9,926 bits were flipped in 357 MB of files, which lost a third of the state. Before and after this change the node received 132 to 136 MB, also with 120 MiB free, in at most 80 MB of memory.
Builds that asked peers from 256 or 4,096 lost parts on did the same where there was room, and reached the tip through two kills. It took 25 s on a quiet machine. On an overloaded one it took up to 97 s, and two runs were cut off at 70 s while they were advancing.
In one run the peer had pruned the blocks that the salvage needed, and the node rightly fetched the whole state.

### The reviewer's own changes

A third person read those, and tested what had only been read.

- **Broken, and fixed:** [B305](B305-base-below-the-checkpoint-after-a-salvage.md), [B306](B306-archive-moves-its-base.md) and [B307](B307-salvage-past-a-new-rule.md), all in a salvage that is resumed, and the fix of [B255](B255-stale-checkpoint-over-its-spare.md).
- **Tried, and held:** a power cut before every write of a repair that shares or renames the old files, with later chunks from peers in between (`graft_cut_test.go`, once on 120 seeds).
  And the state of a node that was behind, on another branch or began higher, whole or with a file lost, in `state/` or `state/damaged/`, never takes a node past a wrong root that the next block heals (`TestAStaleOrForeignStateVouchesForNoWrongRoot`).
- **Read, and nothing found:** the list of lost parts, waiting for peers and giving that up, the patience before a skip, putting off cleaning, and the check for room before an import.
- **The model of scattered losses is as strict.** It has the same losses, seed and limits, counts all that is not copied, and calls the real `next`, `tried`, `waits` and `endMending`. It mends nothing, which is the worst case.
  It stands for a node with a checkpoint, since any other gives up where the model has peers supply the parts. The test of 256 GiB now also bounds the list of lost parts, which the old limit on losses had done.
  In a model of 16 GiB the cost is only the losses up to one bucket in 8. At one in 4 it gives up 90% of the state, by design, as that would otherwise be a request for each 16 KiB.

The ordeals of harmed files and states are clean on seeds 3,050,001 to 3,050,100 after those fixes.

A fourth person read those fixes, and found [B320](B320-lost-block-passes-a-new-rule.md) to [B323](B323-kept-remains-fill-the-disk.md). By reading, the test of 256 GiB has the same model, seed and limit as before it also bounded the list, and so is stricter.

### Refilling, further rounds and borrowing

A tester who wrote none of these ran them on real processes, at `64c38bcc`.

- **Broken:** the claims above about a disk without hard links held only for the error that the tests' disks give. Linux gives `EPERM`, after which `vfs.LinkOrCopy` does not copy.
  On a real exFAT, and with that error injected, nothing was salvaged. A node that skipped ahead exited with 78 as it took over `incoming/`, and again at every start.
- **Broken:** an archive replayed everything, though its state was all but sound, if a block that was known to be damaged lay above the saved `Applied` (6 of 7 runs).
  That lags after a certificate or a catch-up, until the next commit. Twice in random runs, a restart amid such a repair moved the base of a node with a checkpoint and all its blocks, probably for the same reason.
- **Tried, and held:** 53 repairs of a state of about 50 MB on ext4, through about 160 kills, clean stops and power cuts. Most had under 100 MiB free, and links that failed with `EOPNOTSUPP`.
  42 built lost parts from the blocks, and 23 stops came amid the roll. Every value was right afterwards, and `db check` found only, once, an old block that the tester had harmed and the node had not needed. In 11 more, `damaged/` was deleted seven times amid the repair, which cost only time.
- **Tried, and held:** with `--memory 32MiB`, one run each. An archive that had lost 369 of 472 MB was killed amid the roll, and a pruned node without a checkpoint that had lost 367 of 462 MB was killed twice while it mended.
  Each was live within 30 s, with base 0 and every value right. A start that resumes a roll finishes it before it logs `started`; at full size that is long, and was not measured.
- **The two tests are as strict.** The old ones demanded the replay that is this bug. The new ones have the same harm and the same checks of state and base, and a bound that the old behaviour cannot meet.
