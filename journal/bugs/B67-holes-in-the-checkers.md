# B67. Broken promises passed the project's own checkers

The state's seeded test had a hole too, which has [a page of its own](B67-state-memory-budget.md).

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Records that had been doctored to break a promise passed, and an outside check found B07 and B08 where the audit had excused them.

## Cause

| Checker | Hole | Now |
|---|---|---|
| The audit | A call was judged only if it ended within its process's life, so one that hung to the end never was | No call may wait for 10 s of a process's running time, however it ends |
| | Death by any signal passed for a SIGTERM that had come too early, and only one kind of stop was judged | After every SIGTERM the exit code is 0, unless that very signal killed a process which had logged nothing |
| | It waited for ever for a devnet that hung, and for a minute for each block of a node that did | It kills the devnet after a minute, and ends a sweep at its deadline |
| | After damage, a node was held to nothing that it had shown before | One that has reported damage is never live below its former head |
| | Any file of a checkpointed disk excused a base above 0, and another disk's `blocks/` excused missing headers | Only `blocks/` can bring a checkpoint along, and a live node has every header from its own |
| The lab | New headers counted as progress, and a running chain always has some | Only those count that were signed before the node's last other progress |
| | A probe could fetch saved headers any number of times | Eight times for one tip, in one life |
| | A node that kept pace without reaching the tip passed | It fails a run (`never_at_tip`), and `worlds` judges each world by `lab/steady` as well |

## Fix

The last column. Two excuses remain, because the contract makes them: a loss that leaves no trace is simply an old disk, and a directory keeps the checkpoint under which its state was fetched. The second was too wide, and hid [B114](B114-base-from-other-blocks.md); it has been narrowed.

## Tests

`TestBugANodeThatHangsUntilTheEndOfTheRunIsCaught` and `TestANodeThatSavesHeadersButNeverABlockIsStuck` are the first cases, and pass.
The others are four new cases of `TestDoctoredRecordsAreCaught`, `TestAProgramThatIgnoresSIGTERMDoesNotHangTheAudit`, two stories about probes in `TestStories`,
and `TestALiveNodeThatKeepsPaceButNeverReachesTheTipFailsTheRun`. The sweep's deadline and the two narrower excuses for copied files have no test of their own.

The bound on probes at once failed 8 of the 360 swarm seeds that CI runs (simulated). They pass since [B43](B43-orphan-probes.md) was fixed.

## Cost

None to a node. Reports have the new keys `never_at_tip` and `unsteady_nodes`, and worlds that were graded by par alone may now fail.
