# B3640. A node kept its memory when its budget fell, and was killed

**Fixed.** The state now empties the end of its heap, and returns it to the system.

## How it showed

A tester found it before any release, with a real node whose tree took 2 GB, in a cgroup of 4,500 MiB. Another program in that cgroup grew by 50 MiB a second, while five blocks came each second.
The node stayed at 3,150 MiB, and the kernel killed it when the other had 1,330. The manual said that the budget falls when other programs need more.

## Cause

The budget did fall, and the state stored pages. But its heap frees a slab only when that is empty, and every slab kept some nodes. Go also holds on to freed memory for minutes.
And the budget was asked for only when the head moved, so an idle chain noticed nothing. The rule had been tried on stand-ins, which could free what they liked.

## Fix

The state asks twice a second. If the grant has fallen below the heap, it stores the pages that do not fit, copies the nodes of the last slabs into the gaps of the first, and has Go release what is then free.

## Tests

`TestAStateGivesItsMemoryBackWhenItsGrantFallsThoughNoBlockComes` fails without the copying. `TestGivingMemoryBackAmidBlocksReorgsAndCheckpointsChangesNoRoot` runs it beside other changes.
[The trial](../trial-of-memory-and-the-record.md) has the runs on real nodes.
