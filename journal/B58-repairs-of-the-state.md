# B58. Repairs of the state discarded what was sound

**Partly open.** No answer is wrong and nothing is lost, but in three cases a repair still fetches or replays most of the state:

- **A whole `.tree` file of a state above about 16 GiB is lost.** Each lost bucket that cannot be mended is a request to a peer, and a prefix that every import copies and every checkpoint saves. After 65,536 of them each costs a megabyte.
  In a model of 256 GiB with one bucket in 64 lost, 92% is given up (`snapshot.TestBugScatteredLossesInAStateOf256GiBCostOnlyThemselves`). Mending likewise stops after 512 MiB, and a node with all its blocks then replays them; no test is that large.
  A cure needs the list of missing parts on disk, and a request that names many.
- **Both `checkpoint` and `checkpoint.spare` are lost** (`stages.TestBugAStateThatHasLostBothCopiesOfItsCheckpointKeepsItsBuckets`). A scan could guess the buckets if each file began with its salt, but only peers would have the hashes to test them by. Not tried.
- **The disk has neither hard links nor room for a second state** (`stages.TestBugAStateIsSalvagedWithNeitherRoomForACopyNorHardLinks`). As much is copied as fits. Even with links, the buckets that are mended need room, and the salvage ends once under 64 MiB is free.

To avoid a long repair, restore the data directory from a backup.

## How it showed

A lost `checkpoint` or undo file cost the whole tree, and a lost `.tree` file 25 times its size. An archive replayed everything for one bad bit. Nothing was salvaged with under 1 GiB free, or without hard links.
One damaged value, or one block that came 35 s late, cost a whole unfinished snapshot, and a damaged `incoming/` was deleted unreported.
A pruned node without a checkpoint dropped a state that was 99.95% sound, so that a checkpoint given later had to fetch all of it.

## Cause

Salvage kept only what it could reach from the one checkpoint, at a block that was already final, and only for a node that would otherwise fetch it. It copied everything, and deleted the damaged state before it knew that the copy would be of use.
A snapshot waited 30 s for a block, however much it had to lose.

## Fix

[state-salvage.md](state-salvage.md) has the designs.

- The checkpoint is kept twice, and either is written again from the other.
- What cannot be read is mended from older records and saved diffs. Its hash, and then the signed root, must prove it. Giving up only the lost buckets was tried first, and still cost 5.6 MB for a file of 0.4.
- A node with all its blocks copies and mends too, if the damaged state had itself been replayed from block 0. Its base stays, with or without a checkpoint. If a part is left, it replays.
- Without room for a copy, the new state shares the old files. Without hard links, the old files are renamed.
- 65,536 lost parts are asked for one by one, where 256 were.
- A state that can be read only at its head waits for that to become final, for about as long as fetching it would take and at least 30 s.
- A damaged unfinished snapshot, also in `incoming/`, is reported, set aside and copied, as far as its own hashes hold. The signed root proves it at the end. If that fails, no block is blamed and it is not copied again.
  An earlier version kept such remains on a node without a checkpoint, and copied them for ever.
- A snapshot waits for a block at least as long as it would take to fetch again, and twice as long if it lacks at most four blocks between others.
  Ten minutes was tried first, and was too long where the peer had pruned just those blocks (seed 810003 of `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired`).
- A node without a checkpoint that must replay keeps the damaged state until replay has passed it or needs its room. Its status and its log name the `--checkpoint` that would finish the repair from it.

## Tests

All five first cases in `internal/stages/staterepair_bug_test.go` pass. `mend_test.go` and `remains_test.go` there hold each part of the fix, most with a power cut at every durable write, and `mender_test.go` and `graft_test.go` hold the state to a model.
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

## Cost

The format of `state/` is 6. Each checkpoint is written twice, with one more fsync. By arithmetic that is up to a fifth more writing of the state, and the checkpoint's size again on disk; its effect on tip lag was not measured. A start reads both files once more. A bucket's record has 6 more bytes.

Mending reads the damaged state again, and may read every saved diff. It holds up to 128 MiB. A state that shares its files goes on using those that have failed, until cleaning reaches them.
After a lost undo file the node may refuse queries for the length of its wait before it asks any peer or replays. A snapshot whose blocks really are pruned may be begun again later: by about the time that it took, and at most two hours.
`damaged/` takes disk during a replay. A node that has replayed no block yet copies it again at each start.
