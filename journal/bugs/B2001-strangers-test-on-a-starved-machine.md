# B2001. A test of a crowded port failed on a starved machine

## How it showed

`TestSilentStrangersDoNotKeepMembersFromCallingEachOther` timed out once in CI. A developer (a model) repeated it on one core beside twelve busy loops, where it failed in 4 of 4 runs.

## Cause

The test was at fault. A member's call waits in the kernel's queue behind about 2,000 strangers, who share the test's process and dial again at once. The call had 2 s by the wall clock to get through, however little of a processor the process was given.
A real member that is starved so fails the call too, and makes it again later.

## Fix

The test makes the same connection and request, and allows the same 2 s, but by `testmark.Within`, which leaves out waits for a processor. It tries again, within that limit, only after a try that has taken 2 s by the wall clock, since the other end may then have given up the handshake.

## Tests

Beside the same busy loops it passed in 4 of 4 runs. With a listener that makes no room, as before [B1265](B1265-strangers-fill-a-members-port.md), it failed in 3 of 3.

## Cost

None in the product.
