# B883. Two read errors that passed cost a confirmed certificate

## How it showed

Found by a tester of the fix of [B880](B880-read-errors-that-pass.md), on real processes and a disk whose sectors fail. During one start the end of the newest log and `blocks.tail` could not be read. `finalized` fell from 50 to 0, and stayed there once they could.

## Cause

Those are the two places of the latest progress. The start went on without it and wrote a newer one. Reading the log again brings back its blocks, but not its progress.

## Fix

A start stops with 74 if it has no usable tail file, and cannot read all of the newest log that it must replay. It has replaced nothing by then.

## Tests

`TestAStartThatCanReadNeitherCopyOfTheProgressGivesUpNoCertificate` fails without the fix. In the tester's cases the start now stops, and the next has its certificate.

## Cost

If both sectors stay bad, the operator must move that log away, as the error says. A passing error in both stamp files, together with any other, still costs the proof of the former head, and so a wait for finality.
