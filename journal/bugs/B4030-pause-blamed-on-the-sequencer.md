# B4030. A node that was paused blames the sequencer or its link

**Fixed.** The time for which the process stood still was counted as a step of a block's way.

## How it showed

Found by an independent tester, a model, with `SIGSTOP` for 7 s at a time on a chain of ten blocks a second. `lagging` said that the slow step was waiting for headers.

## Cause

The headers waited in the socket, and were timed when the node read them.

## Fix

Samples that are 2.5 s apart count as a standstill, which has its own advice. Blocks from before its end are no evidence.

## Tests

`TestAPauseIsNotBlamedOnTheSequencerOrTheLink` in `internal/ops/monitor`.
