# B1234. After a deep reorg, a subscriber that kept up lost its undos

## How it showed

Report `clients/07`. Found by a tester (a model). A reorg removed 400 large blocks, and the subscription ended after 303 s and 57 undos. That broke P78.

## Cause

The state at a fork was given up after five minutes, even while undos were being read from it.

## Fix

Each read at a fork gives it its whole time again. The bound of 256 MiB of final blocks above it stays, so a busy chain can still end a long run of undos. Their work is still quadratic in the depth.

## Tests

`TestAForkIsKeptWhileUndosAreReadFromIt`. It was seen to fail without the fix.

## Cost

A subscriber can keep a fork until that bound is reached.
