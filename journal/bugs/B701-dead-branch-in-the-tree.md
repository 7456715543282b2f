# B701. Beside a long dead branch, a node asked for headers for ever and dropped them

## How it showed

Found by a tester of the core. In a stall of finality a node followed a branch for 70,000 blocks. A certificate ruled it out, and the node was restarted.
The other branch then grew past that height with no further certificate. The node stayed at the fork beside an honest archive, which sent it header 70,011 at each request. Only a certificate near the tip helped.

## Cause

A start reads the dead branch back into the tree, where it counts as a crowd. Dead headers show nothing about another chain, so the node asks for the first header above them, and follows that chain down.

- That first gap is of one header. In a crowd of over one window, a header that came alone was dropped unless it extended a chain, linked a certificate, or was near finality or the head.
- If the two branches together fill four windows, all other headers are dropped too. The winning chain is then meant to be gathered on disk, but that began only if the node also had a trunk, unread headers or a long living branch that had lost.

## Fix

- Below four windows, a header at the end from which a gap is filled is kept, as several that come together are.
- From four windows on, the heaviest chain is gathered on disk whatever has filled the tree.

So at any size of crowd there is a way in for the winning chain, and the bounds on memory are as they were.

## Tests

`TestAHeaderThatIsAskedForAloneIsKeptBesideALongDeadBranch` fails without the first part, and `TestADeadBranchThatFillsTheTreeDoesNotKeepTheLivingOneOut` without the second.
With real processes, the tester's case was stuck for 125 s before, and now catches up. So it does with dead branches of 200,000 and 340,000 blocks. Each is one run.

## Cost

In a crowd, a lone header is compared with the list of gaps, which is remembered between changes of the tree.
The dead branch still takes memory until finality or the root passes it. While the tree is full, its own gaps are still asked for and their headers dropped, beside the gathering on disk.

## Review

A tester who did not write the fix saw both new tests fail with the fix taken out. No test was altered. On real processes the node caught up in each of these runs, with no further certificate:

| Dead branch | Living branch | `--memory` | Faults | Most memory, in MiB |
|---|---|---|---|---|
| 70,000 | 70,200 | 1 GiB | a restart, and six kills | 121 since the last |
| 72,000 | 72,200 | 1 GiB | none | 166 |
| 280,000 | 252,000 | 256 MiB | a restart, and six kills | 463 since the last |
| 280,000 | 252,000 | 64 MiB | a restart | 324 |
| 270,000 | 280,000 | 64 MiB | a restart, or none | 312, 340 |
| 400,000 | 300,000 | 64 MiB | a restart, or none | 334, 373 |

**With 64 MiB, four runs of five went over the 320 MiB that P50 allows.** Nodes that never had the dead branch took 181 and 188. By reading, the four windows of a crowd did not shrink with `--memory`. That is [B907](B907-headers-in-a-small-budget.md).
Only one dead branch was tried at a time, and only one honest peer.
