# B10. A power cut during a recovery that spills lowered `head` and `finalized`

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node had been live at 70. It lost power, and again while it replayed a spilled window, and then opened its RPC port at 45.

## Cause

The file `state/spilling` tells a start that the last window was durable before it was reported, so that it need replay nothing. A recovery left that file too, though its windows are below what was reported.

## Fix

Before a start spills its first window it saves `Regaining` in the progress, and it clears that once it has its head back. A start that finds it set ignores the file, and replays everything.
The marker and the flag have since become one saved height, [the ceiling](../swept-state.md#the-switch), which a start sets only once it has its head back.
Not spilling during a recovery would have been simpler, but a damaged state of an archive is replayed then, and would take many times as long.

## Tests

`TestAPowerCutInARecoveryThatSpillsKeepsTheHeadAndFinality`, which showed it, passes, and its recovery still spills.

## Cost

Two small commits in a start that spills, and a field in the progress.

## Review

Someone who did not write the fix read it for a power cut at each step of setting and clearing `Regaining`, and found nothing.
