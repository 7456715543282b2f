# B5400. A restart took back the head after a certificate had overtaken a reorg

**Fixed.** No ceiling is saved below the head.

## How it showed

A model, as a tester, found it on real processes (`store/04`). A node with `--memory 32MiB` was live at block 210. A heavier rival of the last 150 blocks came, and while the node checked it a certificate named block 210.
The node was killed as it applied its own blocks again. Its first status after the restart had head 66, which breaks P8.

## Cause

The reorg's job ended on a branch that was dead by then, so the state went back to the fork while the head stayed. Each spilled window of the replay was saved as the *ceiling*, a height that the head has not passed.
The head was never looked at. A start that finds the state at the ceiling replays nothing, and reports that height.

## Fix

A ceiling is set only at or above the head.

## Test

`stages.TestARestartKeepsAHeadThatTheStateIsCatchingUpWith` failed without it: the head fell from 60 to 16. In the tester's script the node now comes back at 211.

## Cost

Such a restart replays the head's blocks before it reports one, like any other.
