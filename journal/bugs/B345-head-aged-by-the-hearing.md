# B345. A damaged node never went live if its head aged while it heard its peers out

## How it showed

Found by the outside check.

In four storms of the outside check at `f61aee7a`, a node with `--max-head-age 3s` that had found damage reached the tip just before the chain stopped. It then waited for "a block signed since this node started", although its head was one.

## Cause

The fix of [B08](B08-answers-from-the-past.md) has such a node listen to its peers for 4 to 16 s. The head's age was judged only afterwards, where promise 3 judges it when the head is adopted.

## Fix

A damaged node remembers the last head that it saw to be fresh. While that is its head, its age no longer holds the start back. Whether it was signed since the start is still judged anew, as the clock may be set.
The node then answers with `stale: true`.

## Tests

`TestAHeadThatAgesWhileADamagedNodeHearsItsPeersStillEndsTheStart` fails without the fix. `TestAHeadThatWasAlreadyOldWhenADamagedNodeAdoptedItDoesNotEndTheStart` holds the other side.

## Cost

None.

## Review

Someone who did not write the fix read it, and saw its test fail without it. An aged head does not end the start while a better header that a peer showed is unsupplied (`TestAHeadThatAgedWhileADamagedNodeHeardItsPeersDoesNotOutweighWhatTheyShowed`).
They broke it with a late block after the fresh one: see [B351](B351-late-block-during-the-hearing.md).
