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
