# B27. Replayed certificates grew memory, writes and CPU without bound

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

Liars sent a new node true certificates in rising order, each with its header. Each began a run of final headers, and all runs are written with every commit.

## Cause

The bound of 16 runs applied only while the highest was empty. Each certificate also opened 4,096 heights above it at which headers were always kept.

## Fix

At most 16 runs grow, besides the checkpoint's. The highest certificate waits above them as an empty run, which binds fork choice and which a higher one replaces, until two others have joined.
So no linked header is ever given up. The headers that are kept for being near the tip have a bound of their own.

## Tests

The first case, `core.TestReplayedCertificatesDoNotMakeRunsWithoutBound`, passes. `stages.TestANodeWithAllItsRunsTakenStillLinksTheHighestCertificate`
and `TestReplayedCertificatesDoNotFillMemoryWithTheHeadersAboveThem` fail on the old code.

## Cost

Under that attack the highest certificate is linked a little later. Not measured.

## Review

Someone who did not write the fix read it for ways to pass the bound on runs, or to keep the highest certificate or the checkpoint from being linked, and found none. No new test was aimed at it.
