# B281. A slow disk excused a peer that withheld blocks for ever

## How it showed

Found by a reviewer of the fix of B164.

A node whose commits take over half a second had 20 MB left to fetch, which its one honest peer could send in 21 s. One liar made that take 67 to 327 s, and four 163 to 525 s (simulated, three seeds). The fix of [B61](B61-unsaved-chunks.md) had brought this in.

## Cause

The liar served well at first, and so was asked for large answers, which each slow commit withdrew before they were overdue. It then sent only a trickle of junk, and agreed to each withdrawal.
A peer that seemed to be sending was not blamed for one. So it stayed the fastest on record, and was given the next blocks again.

## Fix

A withdrawal is excused if the peer keeps an earlier request to be judged by. Otherwise only the first since it last supplied a block is (`request.excuse`).

To excuse none, or only the first in any case, made eight honest slow peers miss the limit of `TestPeersAreNotBlamedForWhatASlowDiskWithdraws`.

## Tests

`TestASlowDiskDoesNotExcuseAPeerThatWithholdsForEver` is the first case on other seeds, and takes 21 to 27 s.
With 1 to 12 liars that supply one block after each withdrawal it takes 41 to 85 s, and 30 to 115 s with no excuses at all.

## Cost

An honest peer that is withdrawn from twice without supplying rests briefly.

## Review

Someone who did not write the fix read it, and found no other way to be excused twice without supplying a block or keeping an earlier request open. Its test fails with the old excuse. No new liar was simulated.
