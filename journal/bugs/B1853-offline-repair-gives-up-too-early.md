# B1853. `db check --repair` gave up sound parts that the node would have kept

## How it showed

Reports `t-store/01` and `t-store/02`. Found by a tester (a model) of the storage and its tools, on real processes. `3a3940b7` has both. Each left a moved chain's only node without a state (P13, P19).

1. One bit of the history was bad. After the tool had run, a reorg of one block cost the whole state.
2. Reads of one file failed while the tool ran, and then passed. It had deleted that file's keys, as the node did in [B882](B882-unreadable-logs-of-the-state.md).

## Cause

The node commits a salvage only at a final block, and only once a lost part has come. The tool committed at once, and at the head if the history was damaged.

## Fix

The tool leaves the state as it is if its history is damaged, or if a read error may be hiding anything. It saves where the damage is, in an optional field of the block store's progress.
The next start reads there, and so begins the usual repair. A snapshot in `incoming/` is left alone after a read error too. Only a state that has applied an invalid block is still cut down at its head.

The first test then showed a sibling in the node. Its search for the fork gave up at a damaged record below the fork, which the way back does not need, and the state was emptied. It now passes over those.

## Tests

`TestAnOfflineRepairKeepsTheSoundHistoryThatAReorgNeeds` failed without the fix, and without the sibling's. `offline.TestARepairGivesUpNothingForReadErrorsThatPass` failed without it too.
`TestANodeFindsTheDamageThatAToolHasLeftAfterAReadError` failed without the start's reading. The tester's two scripts pass.

## Cost

In those cases `db check` goes on reporting damage until the node has run.
