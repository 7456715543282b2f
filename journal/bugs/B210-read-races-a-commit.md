# B210. A peer's read that raced a commit had a sound disk reported as damaged

## How it showed

Found by a developer, by reading.

It was suspected by reading, and then staged. A peer asks for a block of which only the header is saved, and the block arrives before the stages hear that the read found nothing.
The node logged damage, took the block for lost, and asked for it again. So it did for a rival that finality deleted during the read, and a second time for a block that was repaired during it.

## Cause

`LosePayload` compared what the read had found with what was saved when it ended.

## Fix

A peer's read counts as a loss only if the block was saved when the read was asked for, and is not ruled out since (`Reader.isLoss`). A record that fails its checksum is reported by the store in any case.

## Tests

The three tests of `serving_test.go` fail without the fix. It was not seen on real nodes, so there was no case to run again.

## Cost

None that is known.

## Review

Someone who did not write the fix read it for real losses that it would now pass over, among final, pruned and unfinal blocks, and found none. They wrote no new test.
