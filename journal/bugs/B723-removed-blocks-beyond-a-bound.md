# B723. Only the last 4,096 removed blocks were served by hash

## How it showed

Found by a tester of the clients, on real processes.

After a reorg of 4,200 blocks, `tessel_getBlock` refused the newest 104, which a client must undo first. They were on disk.

## Cause

Removed blocks were known only by their headers in memory, of which 4,096 are kept. A reorg that forked below the headers in memory, after a long stall of finality, noted no others.

## Fix

The others are remembered as lines of up to 256 blocks, each named by its top, and their headers are read from disk. A line is forgotten once finality has passed it.

## Tests

`stages.TestEveryRemovedBlockIsServedHoweverDeepTheReorg`, with a case for each cause; the first is a long test. The tester's case passes on real processes.

## Cost

48 bytes for each line, with no bound while finality stalls and the sequencer keeps signing reorgs. Asking for such a block reads up to 256 heights of headers for each line at its height.

## Review

A tester who did not write the fix made three reorgs of 4,499 blocks on a real archive, and asked for 1,245 of the removed blocks by hash, before and after two certificates.
Each was served above the finalized height and refused from there down, and no state was served at any. No fault was found. Reorgs that fork below the headers in memory were only read.
