# B151. A node hung while nothing read its log

## How it showed

With `tessel node 2>&1 | less`, or Ctrl-S on its terminal, the pipe fills. A real node whose pipe was full never answered a call.

## Cause

Each line was written to standard error by whoever logged it, the policies' one goroutine included, and all others then waited for the logger's lock.

## Fix

`tessel node` writes through `logWriter`. While the reader keeps up, a line is written before its caller goes on, as before. After 100 ms the caller goes on anyway, and nobody waits again until the reader has caught up.
Up to 1 MiB of lines are kept for it. Further ones are dropped, and the log later says how many. A process that is ending waits for 2 s at most.

## Tests

`TestANodeFollowsTheChainAndStopsWhileNobodyReadsItsLog`, which is the first case, and `TestALogWaitsOnceForAStalledReaderAndThenSaysWhatItDropped`.

## Cost

Lines are lost if the reader stalls for long, or until the process has ended. Each line takes a goroutine's turn, which was not measured. An embedder's `Config.Log` must still not block.
