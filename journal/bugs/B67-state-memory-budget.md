# B67. The state's seeded test allowed the memory budget once for each worker

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

`TestHostileChainsAndDamagedFiles` passed a call that held up to twice the budget if the store had two workers. With the true budget of 16 MiB, one of the seeds that were already kept as tests held 21 MB.
With two workers throughout, 3 seeds of 170 failed, holding up to 22 MB.

## Cause

A task was reckoned at 6 MiB, and with values of 64 KiB took up to 11. A record longer than its address's hint was read into three buffers.
A task's writes were weighed once, although those that the window overwrites are held again as undo. And the smallest budget still ran two tasks of full size.

## Fix

- The test holds every call to the one budget. Nothing else in it has changed.
- The hint now covers records of any likely size ([B36](B36-state-files.md)), so each is read once.
- Above finality a task's writes weigh double.
- There is one task for each 16 MiB of the budget, and on a budget too small for two they are half the size.

## Tests

`TestSeveralWorkersShareOneMemoryBudget` runs those three seeds, and fails without the fix. With two workers throughout, none of 600 seeds now holds over 11 MiB. The test as it stands also passed 700 fresh seeds.

## Cost

A state whose budget is under 512 MiB runs fewer tasks at once, which may slow a cold state. That has not been measured.

## Review

Someone who did not write the fix tried to break it. The seeded test is stricter than it was, and draws the same numbers from each seed. It passed 300 fresh seeds.
The three kept seeds still pass if only the double weight of writes is taken out, so they do not hold that part of the fix.
