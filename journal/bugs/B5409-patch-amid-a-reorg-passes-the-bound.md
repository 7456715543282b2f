# B5409. A patch amid a reorg took a node past its memory bound

**Fixed.** A patch holds only the writes of the losing blocks that it needs.

## How it showed

A model, as a tester, found it on a real node (`store/02`). With `--memory 128MiB`, a bad sector that a reorg of 30 blocks of tiny writes met took the peak to 520 MiB. The bound is 384.

## Cause

The losing blocks were bounded by their bytes, at 32 MiB, and every write of theirs went into a map. That can be 3.7 million writes, of over 100 bytes each.

## Fix

A patch first finds which buckets and values it lacks. One pass over the losing blocks then keeps the writes to those, and the patch looks again. Deletions of keys that no peer has offered are left out, and what is kept is bounded at 8 MiB.
The limit of 32 MiB stays, since it now bounds the time for which the pass holds the state.

## Test

`statedb.TestAPatchAmidAReorgHoldsOnlyTheLosingWritesThatItNeeds` held 26 MiB without it. In the tester's script the peak is now 178 MiB, as it was before the reorg.

## Cost

A patch amid a reorg reads its damaged pages twice.
