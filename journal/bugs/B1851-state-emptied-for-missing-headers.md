# B1851. A node without a checkpoint emptied its state because some headers were missing

## How it showed

Found by a developer (a model) who tried each way in which [a state is emptied](../emptying-a-state.md), on the stages' rig. It was not run on real processes.
A pruned node had lost its history and its last headers. Its only peer was two blocks behind it, and proved a chunk. The node emptied its state, and waited for block 1 (P13, P71).

## Cause

Without a checkpoint, a node can use a peer's state only if its headers show that it had checked the finalized block ([B1430](B1430-state-given-up-for-a-useless-download.md)). It took missing headers for a sign that its head had lost.

## Fix

It keeps the state, and looks again after each wait. The headers, or any certificate at its head's height, end that. It still replays if the headers show that its head has lost.

## Tests

`TestAStateWhoseHeadersAreMissingWaitsForThemOrForFinality` failed without the fix. 150 seeds of each `TestHarmedStates` test pass with it.

## Cost

If no peer has those headers and finality stalls, the node refuses queries until finality moves, or its operator deletes `state/`. Its status names the height that it waits for.
