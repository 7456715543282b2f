# B3064. A start without the settings could still delete more than before

**Fixed.** These four were found in the fix of [B3060](B3060-absent-flag-deletes-an-archive.md), before any release had it.

## How it showed

A developer (a model) who had not written that fix ran real nodes on a chain of 60,000 blocks that `28fb20fa` had stored. It upgraded, went back, used the tools, and removed or swapped files.
A released archive kept every block in all of those runs.

| Case | What happened | Cause | Now |
|---|---|---|---|
| `blocks/` and the head record are lost | The state's history was deleted | It was measured from the finalized block, which was forgotten too | It is measured from the state's head, and the log says that `--history` was lost |
| A default node's directory has the head record of one with `--history 3` | It pruned to 3 blocks (found by reading, and shown by the test) | The default is saved as zero, and the greater number won | The default counts as its value |
| A default node of `28fb20fa` is upgraded | It recorded 44,639 as if given. A lower `--history` said that 2,439 blocks would go, and 1,000 went | The store knows its top only to a page of 4,096 heights | Both go by the head |
| 60,000 blocks are imported into a default node | The next start deleted 16,800 in silence | The log spoke only if the setting had fallen | It speaks whenever a start will delete blocks |

A node that has lost `blocks/` and both records is not taken for an archive. It has no block left to protect, and a default node would then fetch the whole chain onto a small disk.

## Tests

`TestStateHistoryOutlastsTheLossOfAllThatRecordedIt`, `TestAnotherDirectorysHeadRecordPrunesNothingMore` and five cases of `TestOnlyALowerSettingThatIsGivenDeletesAndTheLogSaysHowMuch` failed without the fixes.

## Cost

A node that loses all but its state then keeps as much state history as it had unfinal blocks, until it is given `--state-history 0`.
