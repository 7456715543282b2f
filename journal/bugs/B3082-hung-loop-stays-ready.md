# B3082. A node whose event loop hung went on saying that it was ready

**Fixed.** Readers went by the last picture until its head was older than `--max-head-age`.

## How it showed

A developer (a model) read it in the code, and held the loop in a test.

## Cause

Only the loop decides readiness, and a loop that hangs decides nothing.

## Fix

A watchdog asks the loop for a turn twice a second, and marks answers as stale once it has waited for ten of its own ticks. `doctor` then gets the last report, with a finding, without waiting for the loop.

## Tests

`node.TestANodeWhoseLoopHangsIsNotReadyAndSaysWhy`.

## Cost

Two empty turns a second. `tessel_status` still waits for the loop.
