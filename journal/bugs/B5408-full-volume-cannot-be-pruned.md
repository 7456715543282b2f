# B5408. A node that had filled its volume could not prune its way out

**Fixed.** New blocks leave a reserve, and one that lacks room first has the store prune.

## How it showed

A model, as a tester, found it on real processes (`tools/08`). A node filled 400 MB, and exited with 73. With `--history 20`, as the doctor advises, every start still failed while it opened `blocks/`.
Freeing a little did not help, as new blocks took the room first. With no new blocks, a lower `--history` freed nothing at all.

## Cause

Opening the store and pruning it both write before they free anything. And pruning was considered only after blocks had been saved.

## Fix

A commit of headers or payloads must leave 1/64 of the volume free, up to 128 MiB. If it would not, the store prunes what is due, one log at a time, and fails as a full disk does if that is not enough.
A backlog of pruning is worked off once a second, whether or not blocks come.

| Option | Why not |
|---|---|
| A reserve file, which a start deletes | It would also outlast other writers. But every node of a lab and every backup would carry it, and the room that it frees still has to be kept from new blocks |
| Holding back all blocks until a start has pruned | It needs a new mode in the stages, and the relay pushes blocks unasked |

The reserve does not apply while a state is being replaced. That has a reserve of its own and gives way, and nothing is pruned meanwhile.

## Tests

`stages.TestANodeThatHasFilledItsVolumePrunesItsWayOutUnderALowerHistory` and `TestALowerHistoryFreesTheDiskThoughNoBlockComes` failed without it. The tester's script passes.

## Cost

The node stops up to 128 MiB earlier, and each commit asks for the free space. Without new blocks, up to three logs that are due stay until room is needed.
The state's own files and other programs can still take the reserve, and a volume that an earlier release has filled has none. A few MB must then be freed by hand.
A long run of restarts once could too ([B5421](B5421-restarts-eat-the-reserve.md)).
