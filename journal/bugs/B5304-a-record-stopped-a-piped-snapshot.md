# B5304. A rules record stopped an archive that loaded its state from a pipe

**Fixed.** The node exited, since it needed a part of the pipe again.

## How it showed

A model, as a tester, found it on real processes (`keys/15`), with 8 archives of 9.

## Cause

Making the stages again fails the chunks that are on their way. The loader dropped those, and asked the pipe for them once more.

## Fix

The loader keeps any chunk that the stages do not take, and offers it again before it reads on.

## Tests

`node.TestRecordsDoNotStopAnArchiveThatLoadsItsStateFromAPipe`, which failed before. In the script none of 3 archives exits.

## Cost

The 16 chunks that were in flight stay in memory a little longer.
