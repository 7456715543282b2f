# B5303. A record amid a skip took the head, the finalized block and the base back to 0

**Fixed.** No answer was wrong, but the node took back what it had reported.

## How it showed

A model, as a tester, found it on real processes with a change of the finality key (`keys/13`). A model, as a reviewer, predicted and showed it with a plain `--final-height` (`design/01`).

## Cause

The stages were made again on the state that was in use, which amid a skip is the incoming one. A start opens the old one.

## Fix

They are made on the state that a start would open. A new `finalHeight` no longer makes them again at all ([B5300](B5300-a-running-node-followed-a-retired-key.md)), and [the download stays](B5307-a-new-finality-key-threw-away-a-download.md).

## Tests

`stages.TestARecordAmidASkipCostsNeitherTheHeadNorTheDownload`, for three kinds of record, with and without the headers between, and running, stopped or cut. It failed before. The script of `keys/13` passes.

## Cost

As after a start, the node waits for its next block again before it resumes the skip.
