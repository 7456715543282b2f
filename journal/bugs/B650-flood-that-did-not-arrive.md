# B650. The test of a flood of vandals failed now and then, as too little of the flood had been read

## How it showed

Found by CI, under `-race` on an idle machine. It then failed three runs of six, with 269 to 284 pings where it wants 300.

## Cause

Before it checks its bounds, the test demands that 300 pings have been read. By reading, the node hangs up on each vandal early in its flood, and how much it has read by then depends on scheduling.

## Fix

The test sends its 25 waves as before, and then more until 300 pings have been read, up to 75. No limit has changed, so the bounds on the log, memory and goroutines now hold for as many vandals or more.

## Tests

`node.TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded`.

## Cost

A few seconds in some runs of the test.

## Review

Someone who did not write the change read it. The bounds are as strict. The demand that the flood has arrived is looser, as it allows 75 waves for its 300 pings and not 25. The cause was not traced.
