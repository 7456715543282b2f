# B5892. A test's slow member could catch up before the status was due to name it

**Fixed.** Its syncs take 2 s, and not 0.5, and the chain goes on until it is named.

Kind: lesser. Promise: none; a fault of the test.

## How it showed

`TestTheStatusNamesAFollowerThatFallsEverFurtherBehind` failed once in a full CI. The status never named the slow member, which in the end had every entry.

## Cause

A model, as a developer, logged that member's journal. It gains an entry for each sync at first, and then dozens at once by a transfer, which takes three syncs.
So it can have all 100 blocks before the status is due to name it. That did not repeat in 16 runs, and the failed run logged no progress, so the cause is inferred.

## Fix

Each sync takes two thirds of the time that counts as hung. The member still makes progress, and one status must now say both things.
A second reader, a model, found that as strict, and asked that blocks keep coming, since one transfer of 6 s could still end in time. It could not rule out a fault of the product in the failed run.

## Test

The new form passed 20 runs under the race detector, on a busy machine. It fails if `lag.check` reports nothing.
