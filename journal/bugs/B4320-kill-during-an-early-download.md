# B4320. A kill during an early download cost a node its head

**Fixed.** A node whose peers have all pruned its next block fetches a state beside its own while it waits. If it had a short `--history` and was killed then, it came back with a head of 0, and went over to that download at once.
It gave no wrong answer. But `head`, `finalized` and `saved` fell, and the peers' word had it skip blocks before its 30 s were over (P8, P9, P82).

## How it showed

An independent tester, a model, ran the storm on a moved chain, with a build whose logs end at 512 KiB so that pruned blocks really leave the disk. One of 452 starts reported a head of 0 after 9,000,114 (seed 43231).
The test below shows it with the usual logs.

## Cause

The state is written lazily, so after a kill it can be more than `--history` blocks below the head. The blocks between count as pruned, but stay on disk for the replay.
A start took the download if that replay needed pruned blocks, and asked only the count.

## Fix

It now looks whether one of those blocks has left the disk, as it already did when there was no download.

## Tests

`TestAPowerCutDuringAnEarlyDownloadLeavesAShortHistoryItsHead` in `internal/stages`.
