# B924. A young node that loses all but its state takes itself for a new one

**Open.** With `--allow-stale-start` it can then answer below its former head.

## How it showed

Found by a tester of the fix of B922, on real processes, in 12 of 108 trials. It also shows without that fix. A new node answered, was killed within seconds of its first start, and lost `blocks/`, `blocks.tail` and both stamp files.
It reported no loss, and with `--allow-stale-start` answered below its former head. That never happened after a clean stop, or if the tail or a stamp was left.

## Cause

By reading, the state on disk is still at block 0, and such a state beside no store passes for a first start that was cut short.

## Fix

None has been tried. If a first start always makes the store durable before it makes `state/`, then any state beside no store shows a loss.

## Tests

`TestBugAYoungNodeThatLosesAllButItsStateTakesItselfForANewOne` is expected to fail.

## Cost

None.
