# B1971. An accepted cancellation never reached a paused geth

## How it showed

Report `t-fixe/02` of the fourth search. Found by a tester (a model) of the fixes to `tessel-engine`, with a real geth. geth was paused, `tessel-engine` was restarted, and the sequencer lost its pool. The cancelled payment was made.
It came with the fix of [B1904](B1904-websockets-hang-while-geth-does.md), and was never released.

## Cause

A transaction that had queued behind a hung call was left for a later round, which never came. The next run found only the payment in geth's pool.

## Fix

It is sent all the same, but its wallet does not wait for the answer. Beyond 64 such calls at once, it does.

## Tests

`TestQueuedTransactionsWaitOnlyOnceForAClientThatHangs` now counts the waits and the calls separately, and was seen to fail without the fix. Neither this report's script nor B1904's shows its bug now.

## Cost

Up to 64 more connections to a hung client, for 3 s each.
