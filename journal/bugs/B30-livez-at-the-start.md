# B30. `/livez` hung for the whole replay at a start

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node that had lost its state replayed its blocks before it served anything. A supervisor that probed `/livez`, as the guide says to, restarted it for ever.

## Cause

The ports were served only after recovery, since until then the head may be lower than one that was reported before a crash. They were not even open while the disk was being opened.

## Fix

The ports are opened and served before the disk is touched. `/livez` and `/metrics` answer at once, and `/readyz` says 503 and why.
Calls and submissions wait up to 10 s for recovery to end, and then fail with `-32001`, so no head is reported early. The admin socket is still made only after recovery.

SIGTERM needed no change: `tessel node` does not wait for a start that is under way.

## Tests

`TestLivezAnswersWhileANodeReplaysItsBlocks`, which is the first case, passes. `TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead` holds the node at its first file.
The outside check's `starts`, which sends SIGTERM at any instant of 1,881 starts, passes.

## Cost

`tessel_status` can now fail, with `-32001`. A port for callers that is in use is reported 2 s later than it was.

## Review

Someone who did not write the fix tried to break it, and found four faults, all now fixed.

- **Of two nodes that started together with the same settings, both could fail**: one took the port, and the other the lock. The one with the lock now waits up to 2 s for its port
  (`TestOfTwoNodesThatStartTogetherWithTheSameSettingsOneRuns`, `TestANodeThatHasItsLockWaitsAMomentForItsPort`).
- **A start whose replay had failed could succeed, and report block 0** to the calls that were waiting. A failure ends recovery a moment before it is told. The race is narrow, and the test widens it (`TestAStartWhoseReplayFailsIsAnError`).
- `tessel status` gave up after the same 10 s, and so said that no node answers. It now waits for 13 (`TestStatusSaysThatANodeIsStartingAndNotThatNoneAnswers`).
- `sequencer.Open` took the new refusal for a final error. It is now `ErrNodeBehind` (`TestOpenTakesANodeThatIsStartingForOneThatIsBehind`).

**The refusal of `tessel_status` stays.** A status must name a head, and any that the node could name may be below one that it has reported. Until recovery ends it is in none of the four states, and before the fix the same calls hung.
The audit is unchanged: it counts a start of over 10 s as a fault, whether the call hangs or is refused. The outside check's `starts` passes again, with 1,269 starts.

A third person checked those repairs. The first had put the lock before the ports, and altered `TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead` to allow it.
That test was right: the lock takes a write and several fsyncs, so on a disk that stood still the ports stayed closed, as the outside check's `slow-start` showed.
The test is restored, and the repair replaced by the wait above. `slow-start` now passes, and so does `starts`, with 1,733 starts. The other three were read, and held.
