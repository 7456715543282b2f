# B31. One damaged page of the index stopped the head while the archive was scanned

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

With one page lost, no block was saved until half of the logs had been read, and SIGTERM had not ended that after 130 s. Each further page cost a scan of its own.

## Cause

The page was rebuilt under the index's lock, which every commit needs. A log was known only by its lowest and highest height, and in a catch-up every log has a header from the tip. `.kept` files were always read.

## Fix

The manifest lists the pages that each log and `.kept` file has records for, so a page is rebuilt from those alone. The first reader who needs it does that without the lock (`rebuild.go`).
Commits to that page are queued and applied afterwards, and a stop ends the scan.

Readers of that page wait for it, and so does pruning, before it takes the lock that commits need.
The few pages that were the tip during a long catch-up still have records in every log of it.

## Tests

`TestBlocksAreSavedWhileADamagedPageIsRebuilt` and `TestLostPagesAreRebuiltWithoutAScanEach`, which showed it, and the four in `rebuild_test.go`.

The real case was run again, once, at `33dbbd27`: an archive of 9 million blocks from `lab/longchain`, with 2,198 pages and 70 logs, in a warm page cache, and a new block every 2 s.
With one page damaged, and then ten, each block in them was served within 0.1 s, and the head never stood for over 2.02 s. SIGTERM took 0.06 s, but every rebuild had ended before it came.
That archive was written in order, so none of its pages had records in every log.

## Cost

The manifest has a few more numbers for each file, within format 4.

## Review

Someone who did not write the fix read it for races between a rebuild, commits and pruning, and found none. Pruning still rebuilt a page while it held up commits. It now loads its pages first (`TestCommitsGoOnWhilePruningWaitsForAPage`).
