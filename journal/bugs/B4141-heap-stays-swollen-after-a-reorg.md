# B4141. The state's heap stayed over its share long after a deep reorg

**Fixed.** A heap that is an eighth over its share when a branch has ended is cut back once, as it is when its grant falls.

Kind: lesser. Promise: none.

## How it showed

A tester (a model) gave the store alone 160 MB of state and 6 MiB of memory, and undid and redid twelve writes for each page. For a state of 6 GB that is about 200 full blocks.
The heap rose to 1.5 times its share, and was still there after 100 more blocks. At `1757ca8f` it rose to 1.6, but was back at 0.96 by then. That was before any release.

## Cause

A slab of the heap is freed only when it is empty. A write used to move its page to the first free slab. With [patches](../patched-pages.md) a page stays where it is for about eight writes.
On a chain that has gone quiet, neither build would have emptied them.

## Fix

The end of a branch has the store look at its heap, within half a second. It tries only once, since open views may hold more than the share. The peak during the reorg is unchanged.

## Test

`statedb.TestTheMemoryThatADeepReorgTookIsGivenBackThoughNoBlockComes` was seen to fail without the fix.
