# B58. Repairs of the state discarded what was sound

**Partly open.** No answer is wrong and nothing is lost, but these repairs cost more than they should:

- A lost `.tree` file costs many times its size in downloads: 10.4 MB of a state of 24.8, for a file of 0.4. The file holds the newest patch of buckets all over the tree, and only that patch says where the rest of its bucket is.
  Giving up nothing but those buckets was tried, and still cost 5.6 MB, with thousands of prefixes to track. A cure has to find the older records without their patches, and replay the saved diffs over them.
  `stages.TestBugALostTreeFileCostsAboutWhatWasInIt` shows it.
- Not tried: an archive replays everything for one bad bit. Nothing is salvaged if `checkpoint` is lost, with under 1 GiB free, or on a file system without hard links.
  A snapshot in `incoming/` that is found damaged at a start is reported, but fetched again whole.

To avoid a long repair, restore the data directory from a backup.

## How it showed

A lost undo file cost the whole tree. One damaged value, or one block that came 35 s late, cost a whole unfinished snapshot. A damaged `incoming/` was deleted unreported.
A pruned node without a checkpoint dropped a state that was 99.95% sound, so that a checkpoint given later had to fetch all of it.

## Cause

Salvage read only whole states, and only at a block that was already final. It deleted the damaged state before it knew that the copy would be of use.
A snapshot waited 30 s for a block, however much it had to lose.

## Fix

- A state that can be read only at its head waits for that to become final, for about as long as fetching it would take and at least 30 s.
- A damaged unfinished snapshot is set aside and copied, as far as its own hashes hold. The signed root proves it at the end. If that fails, no block is blamed and it is not copied again.
- A snapshot waits for a block at least as long as it would take to fetch again, and twice as long if it lacks at most four blocks between others.
  Ten minutes was tried first, and was too long where the peer had pruned just those blocks (seed 810003 of `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired`).
- A damaged `incoming/` is reported with the file's name.
- A node without a checkpoint keeps the damaged state until replay has passed it or needs its room. Its status and its log name the `--checkpoint` that would finish the repair from it.

## Tests

Four of the five first cases in `internal/stages/staterepair_bug_test.go` now pass. `remains_test.go` adds the bound on the wait, the kept state with and without a checkpoint, and a power cut at every step of a snapshot's repair.

The outside check's `damaged-pruned` expects the node to reach the tip without a checkpoint or an archive. It still does not, and must not: it would have to pass over roots that it never checked.
A copy of that scenario which restarts the node with the checkpoint that it names passes, and keeps 99.95% of the state.

## Cost

After a lost undo file the node may refuse queries for the length of that wait before it asks any peer. A snapshot whose blocks really are pruned may be begun again later: by about the time that it took, and at most two hours.
`damaged/` takes disk during a replay. A node that has replayed no block yet copies it again at each start. The formats are unchanged.

## Review

Someone who did not write the fix tried to break it. One new bug was found and fixed. A node without a checkpoint kept the remains of an unfinished snapshot. If they led to a wrong root it copied them again and again, and did not get its state back.
Remains that no root has proved are now deleted once they have been copied (`stages.TestAnUnfinishedSnapshotThatLeadsToAWrongRootIsCopiedOnlyOnce`).

No wrong answer or verdict was found: not in snapshots that were cut off at random writes, damaged and copied ([B23](B23-rolling-forward.md)), nor in 4,000 fresh seeds of `TestHarmedFilesNeverGiveAWrongAnswerAndAreRepaired`.
No test had held that a copy ends at its newest part, or leaves out what it lacked. `TestACopiedSnapshotEndsAtItsNewestPartAndStillLacksWhatItLacked` now does.

The old `damaged-pruned` was wrong: without a checkpoint the base stays at block 0. But the copy above is not as strict, as it would pass a node that fetched everything, and it drops the repair from an archive.
It was run again with both: 5,584 bytes came for a state of 4.9 MB, and with an archive and no checkpoint the node reached the tip from block 0 and deleted `damaged/`.

Another person then tried to break the deleting of unproved remains, and found nothing. Its test fails without it, and also passes with wrong remains that hold the whole key space.
By reading, no snapshot is rolled forward before they are deleted. Power cuts were not tried again.
