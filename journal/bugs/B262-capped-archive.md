# B262. Beside an archive with an upload limit, the next block did not come in time

## How it showed

Found by the work that followed the fix of B51.

A node with a checkpoint came back beside a peer that had pruned its next blocks, and an archive with a low `--upload-limit`. Its next block took over 30 s, so it gave up its state, although the archive was sending all that it may.

## Cause

A trace of the requests on real processes showed two.

- A capped server sent each answer at once, and then nothing until the cap had paid for it. The first answer made it look fast, so the next request was for 763 KB. At 10 KB/s that is 76 s of silence.
- A block that most peers lack is asked for out of order, so that a network which is behind has blocks to exchange. A peer that had pruned the block counted as lacking it, so the node asked for blocks 134 to 692 before block 101.

The later blocks that did come were the pruned peer's.

## Fix

- An answer holds at most a second of the cap, or 72 KiB if that is more, or one block. That goes for headers, except probes, and for chunks of state.
- When that cuts an answer short, the peer's requests for later blocks are refused as busy, so that the rest does not wait behind them.
- A peer that cuts headers short is asked for fewer.
- A peer that has pruned a final block does not count as lacking it.

## Tests

`internal/sync/fetch/capped_test.go` (simulated) and `TestTheRestOfAnAnswerThatACapCutsShortDoesNotWaitBehindLaterBlocks` failed without these.
The first case was run again on real processes, once for each row, with a cap of half the chain's rate:

| Cap | Longest wait for the next block |
|---|---|
| 10 KB/s, before | over 30 s, and the node skipped |
| 10 KB/s | 6.5 s in 110 s, and no skip |
| 4 KB/s | 18 s in 110 s, and no skip |

## Cost

A cap of under 1 MiB a second makes for more and smaller answers; that was not measured. No format has changed.
A cap that leaves an asker less than 72 KiB, or one block, in 30 s still has it skip: no peer then supplies its next block in time.

## Review

Someone who did not write the fix read it, and found one fault. In a crowd an answer is read again for each excerpt, and a probe was then read as a plain request, which the cap cut short.
So a long probe was never answered, and over a stream its peer was disconnected. It now stays a probe: `TestALongProbeIsAnsweredInACrowdUnderACap`, which failed before.
The field `upload` in the fetcher's test world is zero, as the cap was, in every older test.
