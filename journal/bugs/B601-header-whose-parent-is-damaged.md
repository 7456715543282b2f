# B601. A block that adds no weight is served once its parent's header is damaged

## How it showed

Found by a tester of the fix of B583, on real processes, against P1.

1. Block 40 of the final chain adds no weight. An archive at block 20 skips to the state at 80 under a checkpoint at 70, and fills its gap. It refuses block 40, as it should.
2. It is stopped, and one bit of header 39 is flipped in its log.
3. It is started with no peer. `tessel_getHeader` and `tessel_getBlock` serve block 40, also once its status lists 39 as a gap.

That happened in 4 runs of 4. With header 30 damaged instead, it refused block 40 in 3 of 3.

## Cause

`View.checkHeader` refuses a header whose parent it cannot read only if that header is the lowest of its run. A parent that is lost inside a run passes for one that the node never had.

## Fix

A header up to the base whose parent is lost inside its run is refused, with `-32004`, until that parent is repaired.

## Tests

`stages.TestABlockThatAddsNoWeightIsNotServedOnceItsParentIsDamaged`. The tester's case passes on real processes.

## Cost

A damaged header up to the base also keeps its sound child from clients.

## Review

A tester who did not write the fix ran the first case again on real processes, once, and it held.
