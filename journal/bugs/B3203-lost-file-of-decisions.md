# B3203. A signer that had lost one file could unwind a settled block

**Fixed.** The journal keeps two copies of its decisions, and mends one from the other.

## How it showed

Its developer (a model) named it, and a tester (a model) showed it in a test. If the file that names the settled block was deleted, or an older one put back, the signer opened without a word. An `Unwind` could then pass a block whose certificate was on its way (P89).

## Cause

No other file refers to that one. A gap in the entries' numbers shows nothing, since each earlier such entry leaves one, and so does a transfer between members.

## Fix

Each entry is written to two files. An opening takes the later of the sound ones, and writes the other again. A hard link would save an fsync, but would share any damage.

## Tests

`TestDecisionsOutlastTheLossOfEachOfTheirFilesInTurn` was seen to fail without the fix. `TestAJournalWithNoSoundCopyOfItsDecisionsIsRefused` replaces the test of the single file.

## Cost

A `Settle` takes three fsyncs at each member's journal, in place of two.
