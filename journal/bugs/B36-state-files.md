# B36. A garbled spill stopped the node, and the tree's log wrapped at 52 bits

These are the state's two parts of B36.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

- A node whose `window.spill` was overwritten while it replayed stopped with the exit code 1.
- Once 2^52 bytes had ever been written to the tree's log, a sound state looked damaged. A cold state gets there in under seven years of full blocks.

## Cause

- Nothing tried the window again, although the spill is only a sorted copy of saved blocks.
- An address had 52 bits of offset and an epoch 32 bits of mebibytes, and neither was checked.

## Fix

- The node reports the file and sorts the window to disk again. `EIO` counts as damage too. It stops only if three spills of one window are damaged.
- An address has 56 bits of offset, which last for a century, and a floating-point hint of the size in the other 8. Epochs wrap, and are compared as serial numbers.
  A log that does use up its offsets refuses the write, and says that the disk is sound.

## Tests

The first cases, `e2e.TestADamagedSpillIsWrittenAgainAndDoesNotStopTheNode` and `state.TestBugASoundStateLooksDamagedOnceItsLogHasGrownTo52Bits`, now pass.
`TestTheLogIsCleanedAndKeptWholeWhileItsEpochsWrap` and `TestALogThatHasUsedUpItsOffsetsStopsWithoutLookingDamaged` are new.

## Cost

`state/` has a new format. A read may fetch up to a sixteenth more than its record; the time has not been measured.

## Review

Someone who did not write the fix tried to break it. With the tree's log begun four epochs below the wrap, the model test passed 1,500 runs and the seeded test 60 fresh seeds. Comparing epochs as plain numbers fails the new test.
The first case of the spill passed again. The change to `spilled_test.go` follows a rename.
