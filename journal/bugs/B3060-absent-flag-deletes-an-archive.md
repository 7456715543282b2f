# B3060. One start without `--history all` deleted an archive's blocks

**Fixed.**

## How it showed

A tester (a model) ran an archive of 60,000 blocks for 10 s without the flag, as after a lost settings file. None of 100 sampled old blocks was left, in two runs of two. The log said nothing, and with the flag back the node showed no gap.

## Cause

An absent setting meant 43,200 blocks, and nothing on disk said that the directory was an archive. A longer `--history`, and `--state-history`, were lost in the same way.

## Fix

The progress and the head record both hold the last value that was given. An absent setting takes it from there, and where the two differ, the greater. `tessel config` prints an absent one as empty, so that its output prunes nothing.

The record is in the progress, and not in a file of its own, for two reasons. It then travels with the blocks that it describes, through a backup or a copy. And an earlier version that runs in between drops it, where a file would go stale, and might say "prune" of what had since become an archive.

A directory with no record is judged by what it holds:

| It has | It is taken for |
|---|---|
| no block | a new directory |
| pruned nothing | an archive |
| pruned as far as the default would have, given its finality | a default node, which keeps at least what it has |
| pruned less than that | an archive from where it is |

The second row is wrong for a default node that is under a day old. Nothing on its disk tells it from a young archive. A wrong guess one way fills a disk slowly, with warnings, and the other way destroys data, so it keeps everything and logs how to prune.

## Tests

`TestADirectoryStaysAnArchiveUntilALowerHistoryIsGiven`, `TestStateHistoryOutlastsAStartWithoutTheSetting` and `TestOnlyALowerSettingThatIsGivenDeletesAndTheLogSaysHowMuch`, in `node`.

## Cost

Up to 70 bytes in each progress and head record. A program that turned `StateHistory` off by leaving it zero must now set `NoStateHistory`.
