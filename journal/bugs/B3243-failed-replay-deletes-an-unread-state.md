# B3243. A replay that failed took the place of a state whose read errors might pass

**Fixed.** If read errors hid a state's manifests and pages, and its replay then had to be replaced too, the old state was deleted for a replay of any height.

## How it showed

A tester (a model) read it in the code, and a test then lost a state at block 9 for a replay at block 2.

## Cause

Of two states that cannot go on, the node keeps the higher. A height that could not be read counted as zero.

## Fix

While a read error hides that height, the replay is begun again and the old state stays. One whose manifests can be read and are wrong still gives way, since no start could open it.

## Tests

`storage.TestAReplayThatFailsDoesNotTakeThePlaceOfAStateWhoseReadErrorsMayPass`.

## Cost

Such a replay loses its progress.
