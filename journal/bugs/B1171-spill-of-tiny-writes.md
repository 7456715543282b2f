# B1171. Replaying blocks of tiny writes passed the memory bound

## How it showed

Report `store/04`, by a tester (a model) of the storage. Deletions of 3-byte keys whose hashes share 12 bits took a node to 1,540 MiB, against 1,280. That broke P16 and P50.

## Cause

A spill was loaded by its bytes, and the edit for a tiny write takes fourteen times those. A crowded page's edits were then copied whole for each half.

## Fix

Each write counts for 200 bytes, as in a window in memory. The edits are divided in place.

## Tests

`TestASpilledWindowOfTinyWritesStaysWithinTheBudget` took 105 MB without the fix and fails, and 13 MB with it.

## Cost

Such blocks take more passes.
