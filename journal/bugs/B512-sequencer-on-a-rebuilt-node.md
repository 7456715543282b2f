# B512. A sequencer could not be opened on a node that was rebuilt from a checkpoint

## How it showed

Found by a tester of the fix of [B421](B421-sequencer-on-a-pruned-node.md), on real processes.

The state was saved at block 101, and the signer was killed at 151. Its node was rebuilt from a checkpoint at 121. Every `Open` failed with "no longer retained", though the journal had every block.

## Cause

`Open` asked the node for the header at each height from the saved state up. Such a node has none below its checkpoint.

## Fix

Where the node lacks a header, `Open` takes the next that it has, and follows parent hashes down through the journal (`sequencer/route.go`). The state's own block needs no header, since its child names it.

If the journal does not reach the node's lowest header, as for a standby that is far behind, it still takes a node that has kept the blocks. The error says so.

## Tests

`TestASequencerCarriesOnWithANodeThatWasRebuiltFromACheckpoint`, and `TestAJournalOfAnotherBranchDoesNotStandInForANodesHeaders`, which also passed before. The tester's case passes on real processes.

## Cost

Such an `Open` reads the journal once more, and asks the node for at most one header for each height that the journal covers. That was not measured.

## Review

A tester who did not write the fix could not break it on real processes, at `bae3bbd0`. The state was saved at block 104, and the journal reached 151 and also had a branch that was left.
The node was rebuilt from a checkpoint at 103, 104, 105, 106, 150 or 151, with `--history` 5 or `all`. All 12 first calls of `Open` carried on from block 151. With `--history 5`, the package from before the fix failed from 105 up.

The outside check's `sequencer-crash` and `failover` pass. A standby whose journal does not reach the checkpoint was only read.
