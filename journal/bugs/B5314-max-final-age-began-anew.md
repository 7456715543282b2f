# B5314. Under a clock that was behind, each restart began `maxFinalAge` anew

**Fixed.** A retired key could mislead such a node for longer than that bound.

## How it showed

A model, as a reviewer, found it by reading, and the manual listed it as a limit (K5). A test on a simulated clock then showed it.

## Cause

A final block that is dated ahead of the clock aged only from when the node had first seen it in this run.

## Fix

Each commit saves how long the node has known its highest final block, and the time by its own clock. A start adds the time since, unless the clock has gone back. A restart of the stages for a rules record does the same.

## Tests

`stages.TestNoRestartMakesFinalityNewerUnderAClockThatIsBehind`, which failed before.

## Cost

On a chain with `maxFinalAge`, the progress has a new field of about 70 bytes, which earlier releases ignore. A node whose clock is set back at each boot cannot count the time for which it was off.
