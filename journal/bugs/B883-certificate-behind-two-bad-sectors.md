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

## Review

A tester ran real processes on a disk whose sectors fail. In the twelve cases that showed the bug, finality never fell: three starts stopped with 74, and the next had the certificate. The new test fails without the fix, and no other was changed.

The fix as first written caused a new fault. If `blocks.tail` stayed unusable (a bad sector, a flipped bit, or deleted) and the log's error lasted for one start, every later start stopped too, in four cases of four, though the log could be read. Without the fix all four started.
By reading, the check took the `.unread` file that the stopped start had left for a new error. Moving the log away let the node start, at block 0.

**Since that review** only a read error of the present start counts. The test now keeps the tail unreadable, and fails without that. In the tester's four cases the second start is live, with its certificate.

Another tester reviewed that change, and found no fault. Ten cases ran on real processes and a disk whose sectors fail, after a kill. The tail had a bad sector, had flipped bits or was deleted, and the end of the log was unreadable for one start, three starts or one `tessel db` command.
Each of those stopped with 74. The next start was live, with its certificate and all 60 blocks, and `db check` then passed. The changed test fails without the change. It no longer covers a tail that can be read again too.
