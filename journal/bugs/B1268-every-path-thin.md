# B1268. A node whose every path is thin falls half a minute behind, though together they suffice

**Open.** It takes only plain use, and the node refuses queries meanwhile.

## How it showed

It is the last case of `K49` of [the known ways to fail](../fates.md), and had been seen in simulation. A developer (a model) wrote the test.

A node has eight honest peers. Each path carries a quarter of the rate of full blocks, so together they carry twice that rate. P42 asks for 1.5 times.
On six seeds of eight the node was 15 to 34 s behind at its worst in the last minute of 112 s (simulated). On the other two it kept within 3.2 s.
With paths twice as wide, two of the failing seeds passed. So did one run with blocks of 250 KB and twelve paths of a quarter of their rate.

## Cause

It has not been traced.

## Fix

None has been tried.

## Tests

`steady.TestANodeStaysAtTheTipOnThinPathsThatTogetherSuffice` runs the eight seeds, and fails.
