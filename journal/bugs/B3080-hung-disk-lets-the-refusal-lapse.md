# B3080. With a hung disk a node turned ready again, and answered from 550 blocks back

**Fixed.** The refusal for a heavier chain lapsed although the node itself had stopped taking data.

## How it showed

A tester (a model) had every fsync of a real node hang, on a chain with a block every 100 ms. The node refused at 15 s and 30 s. At 45 s and 55 s it passed `/readyz` and answered at its old head, though it held all the newer headers.

## Cause

The 10 s were time on the clock, whoever was at fault. [B1670](B1670-refusal-outlasts-a-slow-commit.md) had made that deliberate for a commit that hangs. A hung applier and a paused process spent them too.

## Fix

They run only while the node waits for nothing but its peers; see [a node's health](../health.md). With the same fault the node refused for all 90 s, and was at the tip 0.4 s after the disk came back.

## Tests

In `stages`: `TestARefusalDoesNotLapseWhileTheNodesOwnWorkHangs`, `TestPeersHaveTheirTenSecondsOnceTheDiskAnswersAgain`, `TestAPauseOfTheProcessIsNotHeldAgainstPeers` and `TestADiskThatHangsAfterALapseBringsTheRefusalBack`.

## Cost

On a disk whose commits take over half a second, a withheld chain costs more than 10 s of refusals.
