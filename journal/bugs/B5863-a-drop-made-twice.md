# B5863. A drop that two leaders made in turn ended a transaction that had been accepted in between

**Fixed.** A sender with a drop waits until a majority has saved the record of that.

## How it showed

A model, as a tester, found it by reading. It showed in a group of three real engines in one process, and was not tried on separate processes.

## Cause

A leader took the sender's next transaction as soon as it had saved the drop itself. If it failed before it had shared that record, the next leader made the drop again, with a later stamp. That ended all of the sender's transactions, though one had a hash.

## Fix

Such a sender gets `-32001` while the record is unshared.

## Test

`TestADropThatTheNextLeaderMakesAgainEndsNoTransactionWithAHash` in `examples/ethereum` fails without the fix.

## Cost

None that lasts longer than one exchange between the members.
