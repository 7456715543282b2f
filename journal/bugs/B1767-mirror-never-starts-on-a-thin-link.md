# B1767. A new mirror never started over a link of under about 1.7 Mbit/s

## How it showed

Report `t-engine/06` of the third search. Found by a tester (a model) of the clients, on a shaped link. It broke N109.

## Cause

Each page of the first copy had 10 s, however steadily its bytes came.

## Fix

That time doubles whenever it runs out, up to 640 s.

## Tests

`TestANewMirrorGetsAPageThatTakesLongerThanItsSilence` in `examples/mirror`, which was seen to fail without the fix.

## Cost

A new mirror waits longer at each further node that hangs.
