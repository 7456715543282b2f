# B151. A node hung while nothing read its log

## How it showed

Found by a reviewer of the fix of B36.

With `tessel node 2>&1 | less`, or Ctrl-S on its terminal, the pipe fills. A real node whose pipe was full never answered a call.

## Cause

Each line was written to standard error by whoever logged it, the policies' one goroutine included, and all others then waited for the logger's lock.

## Fix

`tessel node` writes through `logWriter`. While the reader keeps up, a line is written before its caller goes on, as before. After 100 ms the caller goes on anyway, and nobody waits again until the reader has caught up.
Up to 1 MiB of lines are kept for it. Further ones are dropped, and the log later says how many. A node that is ending waits for 2 s at most.
If it has failed it then drops the backlog, and waits as long again for the line that says why.

## Tests

`TestANodeFollowsTheChainAndStopsWhileNobodyReadsItsLog`, which is the first case, and `TestALogWaitsOnceForAStalledReaderAndThenSaysWhatItDropped`.

## Cost

Lines are lost if the reader stalls for long, or until the process has ended. Each line takes a goroutine's turn, which was not measured. An embedder's `Config.Log` must still not block.

## Review

Someone who did not write the fix tried to break it, and found three faults, all now fixed.

- **A reader that was slow, but still reading, never learnt why the node had failed.** That line was dropped, or waited behind the backlog (`TestAReaderThatIsFarBehindStillHearsWhyANodeHasFailed`).
- Other commands, such as `tessel db check`, also gave up on the reader of their error. They wait for it again (`TestACommandOtherThanNodeWaitsForTheReaderOfItsError`).
- The notice of a gap could be dropped too, with its count, and lines after a gap could come before its notice (`TestEachGapInALogIsCountedWhereItIs`).

A reader that takes nothing in those 4 s still misses the last line, and has only the exit code. The notice is a warning, so `--log-level error` hides it.

A second reviewer read those repairs, ran their tests with `-race`, and found no fault.
