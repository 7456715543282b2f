# Keeping what is sound of a damaged state

This is how the earlier store was repaired. [one-repair.md](one-repair.md) has what replaced it. The rules about [the base](#the-base) still hold.

## The problem

One flipped bit emptied the whole state, and a node that had pruned its blocks then downloaded all of it again: 300 GB at full size. The block store already repaired only what was lost.

## The options

Only the last was built. The others were reasoned about.

| Option | |
|---|---|
| Patch the damaged bucket in place, from a peer's chunk | The least work for the disk. But peers serve a final block and the head is above it, so the bucket and its undo list must be made again for every block between. That is a second way to write the tree, used only when the disk is failing |
| Turn the damaged store into an unfinished import, in place | No copy. But it must first be unwound in spite of the damage, and read whole to find the holes, and the files that failed stay in use |
| **Set the files aside, and read them as one more supplier of chunks** | Copies the state, and needs room for two. There is no new way to write, verify or resume |

So `Reset` first gives the files second names in `state/damaged/`. If the node then needs a snapshot, it exports chunks from there at the highest final block that the old state had reached, checks each
against that block's root, and imports it. A prefix that fails is halved until it is about a bucket. Peers are then asked for what is missing, and the saved diffs roll everything forward, as for any snapshot.
Nothing depends on the old files, so any part of them may be lost at any time. See `internal/stages/snapshot/salvage.go`.

## Never stuck where it was not before

- **One 65,536th is left to peers**, if the base may move. Damage to an undo file alone leaves every key readable, and the snapshot would end at the old block. A node that had also been away for too long would then wait
  for its next block for ever, where an emptied one went to the tip. A peer's chunk puts the base near the tip, and the rule that gives up a hopeless snapshot does the rest.
  `TestADamagedNodeThatHasAlsoBeenAwayTooLongStillReachesTheTip` fails without it.
- **The old files go before the disk fills**, and the rest is fetched.
- **A node with all its blocks asks no peer**, and keeps block 0 as its base. It mends what is missing, and builds the rest from its diffs ([B58](bugs/B58-repairs-of-the-state.md#fix)).

## A damaged checkpoint

The file `checkpoint` holds the top pages of the tree, so one flipped bit in it used to cost the whole state. A second copy doubles a fifth of the state's writing, and was at first thought too dear. The previous checkpoint is free, but cleaning has
by then deleted files that it needs, and those hold buckets from all over the tree. So the remains are read page by page, and each sound page finds its parent by its hash. In a state of 1,992,639 bytes with a checkpoint
of 14 kB, a flipped bit then cost 124,363 bytes of chunks, and zeroing a sixteenth of the file 249,250. A lost file, header or top page still cost everything, so the second copy
is now written after all. Reading page by page is for when both are damaged.

## Mending

A bucket is a whole record and some patches, and only the newest says where the others are. So a lost file of patches took buckets from all over the tree, though nearly all their bytes were still on disk.

The page above a lost bucket still has its hash, so any guess at its contents can be tested. `state.Mender` scans the log for records of that part of the tree, and then lays the saved diffs over them, newest first.
For that a record now says how deep its bucket lies and which block wrote it, and a bucket that is emptied leaves a record. A wrong guess, as from a block that lost, costs only that part.

| Option | |
|---|---|
| Parity across the files | Would mend in place at any size. But the newest file is always growing, and cleaning removes the oldest, so parity would be rewritten all the time |
| Import the guesses, and roll them forward like a snapshot | Needs no memory, but one wrong guess shows only in the last root, and costs everything |
| **Guess in memory, and test each part by its hash** | Reads the log and the diffs once for each memory's worth of holes, so it stops after 16 rounds, unless nothing else can supply the parts |

## Without room

Chunks go in the order of the tree and files in the order of time, so no old file can be deleted until the copy is done. On a disk with less free than twice the state, `Store.Graft` therefore links the old files into the new state,
and points to their sound buckets and pages. Each chunk is still proved first, and is read back from the new tree afterwards; if that differs, it is copied. Progress, restarts and the last root are those of any snapshot.

## The base

The audit's seed 9342 found that a pruned node without `--checkpoint` reported a base of 120 after a repair. The report was true, and the repair was wrong: the node had taken the state at a block
above its former head, so the roots in between were never checked, and a wrong one that the next block heals would have passed. The stages' ordeal missed it because it never looked at the base.

| Option | |
|---|---|
| Allow the new base | Quick, but the operator chose to have every root checked, and nobody asked again |
| Check the roots in between from the later chunks | Impossible. A key in a damaged bucket that one of those blocks overwrote has no old value anywhere |
| Always replay from block 0 | Right and simple, but one flipped bit then needs an archive even if the repair would take a second |
| **Take chunks only of blocks that the node had checked, and replay if that fails** | The base stays at 0 either way |

The progress now names the last head (`Checked`), in the commits that it had anyway. A snapshot may end at that block or at an ancestor of it. It is given up when finality passes that
height while parts are missing, or when the block turns out to be on a branch that has lost. A record that is stale after a crash can only make the node replay.

The state now records its own base, so a block store that has lost the record of a skip no longer makes the node claim roots that it never checked.
Two more faults showed on this path. A node with `--allow-stale-start` that restarted in mid-rebuild went live at a head below blocks that it had reported final, once its refusal had lapsed.
And after a rebuild by replay, subscribers were not told of the blocks between the former head and the new finalized one.

## What it costs

Bytes of entries that were fetched, in the stages' tests on the real stores. "Before" is the same code with nothing set aside.

| | Before | After |
|---|---|---|
| 1 damaged value in a state of 1,992,639 bytes | 1,991,873 | 6,862 |
| 8 damaged values | 1,991,873 | 49,707 |

With real processes on five cores of a shared machine, one run: a node took 116.9 MB of chunks in 2.3 s to start from a checkpoint. Eight bits of its largest file were then flipped while it ran. It was live again
3.5 s after it had noticed, and had fetched 30 kB of chunks. The second time it was also killed in mid-copy, was live 4.2 s after its restart, and fetched 38 kB.

So on loopback the copy is slower than a download. It spares the peers and any real link, and does not make the repair quick. The first version read one chunk at a time and took 5.1 s; it now reads eight.

## Tests

`TestHarmedStatesAreSalvaged` is the seeded ordeal of [damaged-files.md](damaged-files.md) for a node that cannot replay, with a state of many buckets, and with flipped bits in the state and in its remains.
`TestAPowerCutAnywhereInASalvageLosesNothing` cuts the power at each durable write, and holds each restart to fetching under a quarter of the state.

Seeds 700,001 to 702,000 of both ordeals are clean (`go test ./internal/stages -run Harmed -first-seed 700001 -seeds 2000`), and 1,911 of the new one's salvaged something.
So are seeds 700,001 to 701,000 of the swarm; how many of those salvage was not counted.
