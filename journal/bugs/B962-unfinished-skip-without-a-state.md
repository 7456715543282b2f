# B962. A node without its state keeps the wrong checkpoint of an unfinished skip, and later halts on it

## How it showed

Found by a tester who reviewed [B941](B941-skip-gives-up-the-slice.md), on real processes, in 3 runs of 3. A node had begun from a checkpoint at 140, and was final at 240. Its `state/` was deleted, and it was started with a checkpoint at 400 that had lost.
It got that block and no state, and after 30 s began to skip. It was then given a right checkpoint at 645, and went live. Once a peer had the headers between, it halted: "finality contradicts itself at height 400".
Nothing had been built on the wrong checkpoint, so it was to be forgotten (P69).

It stayed live if its state had not been deleted, or without the wrong checkpoint. Before the fix of B941 an archive halted too, but a node with `--history 10` did not, as it never fetched those headers.

## Cause

`ReadProgress` calls `undoSkip` only if there is a state, or the saved blocks bring one back from block 0. Otherwise the checkpoint's run stays the first. `replaceCheckpoint` forgets a first run only if `nothingBuilt`, which asks that of the whole directory.
So the run stays final, and the next skip leaves it among the earlier ones. By reading, the halt is saved as `CertifiedTwice`, and no other checkpoint ends it.

## Fix

A start that replaces the checkpoint first undoes an unfinished skip to it, whether or not there is a state. That is only if the first run ends at the checkpoint, and lies above `Base` and `Applied`.
The run is then forgotten with its snapshot, as that of any checkpoint which was never built on. Certificates for its heights stay on disk, since none of those has been applied, and are compared again.

A directory in which a later skip has already left such a run among the earlier ones stays as it is. By reading, a pruned node whose base is block 0, and that has lost its state, keeps the checkpoint of such a skip if the flag is only left out. Another checkpoint replaces it.

## Tests

`TestAWrongCheckpointOfAnUnfinishedSkipIsForgottenIfTheStateWasLost` is the marked test, renamed and without its mark. It fails without the fix, as does `TestAWrongCheckpointOfAnUnfinishedSkipIsForgottenIfTheFlagIsLeftOut`.
`TestAWrongCheckpointOfAnUnfinishedSkipIsForgottenWithItsSnapshot` has half a state and a power cut. In `TestTheCertificateOfAnUnfinishedSkipOutlastsItsCheckpoint` the block has a certificate too, and the node must still halt.

On real processes, in one run each, the tester's pruning node and archive stayed live once a peer had the headers between. Without the fix the pruning node halted.

## Cost

If the replaced checkpoint was right, and no higher certificate had been linked to it, the chunks that were fetched there are fetched again. The node also waits 30 s before it skips anew. One that has its state does both too.

## Review

A tester who did not write the fix ran it on real processes, once for each case. Each node had lost its state, and had begun to skip to a wrong checkpoint. The fix broke nothing.

- The first case stayed live, and halted without the fix.
- Three nodes were then given their old checkpoint or none, beside a peer 40 blocks below their former head. They kept their saved blocks, answered only at that head, and passed `db check`. Without the fix such a node went on asking for the state at the wrong checkpoint.
- A certificate for that checkpoint, or for its parent, halted the node once the headers had come. A halt on two certificates, at that height or at an old one, outlasted the new checkpoint. A halt on the checkpoint alone ended.
- Three nodes had also applied a losing branch under an earlier checkpoint. They served none of it, and halted once the headers had come.

**The case that is foreseen above is real:** [B963](B963-checkpoint-left-out-after-an-unfinished-skip.md), if the flag is only left out. It is older than the fix, which lets a right checkpoint end that halt.

The three tests that are said to fail without the fix do, and the renamed one asks the same as before. A skip that had fetched chunks, and a power cut, were tried only by those tests.
