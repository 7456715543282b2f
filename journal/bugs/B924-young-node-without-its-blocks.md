# B924. A young node that lost all but its state took itself for a new one

## How it showed

Found by a tester of the fix of B922, on real processes, in 12 of 108 trials. It also shows without that fix. A new node answered, was killed within seconds of its first start, and lost `blocks/`, `blocks.tail` and both stamp files.
It reported no loss, and with `--allow-stale-start` answered below its former head. That never happened after a clean stop, or if the tail or a stamp was left.

The same happened if `blocks/` was left, but its newest log was empty.

## Cause

A state beside a new store showed a loss only if it was above block 0, and a young node's state on disk is not.
That was also judged too late. Once the store had been opened it was no longer new, so a start that was cut short there forgot the loss.

## Fix

Every start has made the store durable, with its manifest and tail, before it makes any file of the state. So `storage.OpenStore` looks for such a file, and gives it to the store as a witness.
A store that then has no tail, or neither a manifest nor a log, notes a loss in `blocks/damage-found` before it writes anything else. The node and the `db` tools both open it so.

Nothing new is saved, and a first start writes what it did before, in the same order. Files in `state/` that are not a node's own, such as `lost+found`, show nothing.
A node that loses `state/` as well cannot be told from a new one.

## Tests

- `TestAYoungNodeThatLosesAllButItsStateIsNoNewOne` fails without the fix. It also cuts the start that finds the loss, before each durable write.
- `TestAYoungNodeThatLostAllButItsStateAnswersOnceANewBlockIsFinal` fails without it too.
- `TestAFirstStartThatIsCutShortAnywhereLeavesANewNode` and `TestWhatIsNotANodesOwnInTheStatesDirectoryShowsNoLoss` hold what must not change.

On real processes, a node was killed as soon as it was live, lost those files, and was started without peers. Before the fix it went live below its former head in 12 of 12 trials, and with it in none of 40.
Up to two starts were killed within 0.15 s, both before its first life and after the loss. Each first life began with no report of damage.

## Cost

A start lists `state/` once more, and stops before it opens the store if it cannot. A node that never saved a block, and loses its store but not its state, also waits for a new final block.

## Review

A tester who did not write the fix ran it on real processes. The case that showed the bug answered too low in 3 of 3 runs without the fix, and in none of 3 with it. **Two faults were found, both older than the fix:**

- [B955](B955-damaged-tail-of-a-young-node.md): a young node still answers below its former head if its tail is damaged, not missing, and its log is empty. Of 128 kinds of damage, 27 showed that. The only other two that took an answer back left no file of the store or the state.
- [B956](B956-plain-check-of-a-young-node.md): a plain `db check` never sees the witness, so only the tools that write have the fix.

The rest held:

- **First starts.** 58 were ended at a chosen system call, by a kill or `ENOSPC`, 60 more trials had up to three kills at random instants, and 42 began on a tiny disk, where 29 stopped with 73. Each next start reached the tip and reported no damage. In an earlier run, with every new identity at one of four addresses, 11 of 232 had not reached it after 8 s, also without a report; the cause was not sought.
- **Starts after the loss.** 52 were ended at a chosen system call, and each next start refused.
- **Tools.** After each of six `db` commands on a missing or empty directory, or on empty `blocks/` and `state/`, the node went live with no report. On a read-only mount each stopped with 74. After the loss, only `unwind` let the node answer.
- **Deletions.** 16 nodes lost `blocks/`, `state/`, both, or all of `blocks*`, after a kill or a stop, with and without a checkpoint. Each reported it, gave no answer that was too low, and came back beside a peer.

The first two tests fail with `compareWitness` taken out, and all four pass with it. The first has every step and check of the marked test that it replaced, so it is as strict. No power was cut on a real disk.
