# B3282. Accepted transactions that waited in the pool were lost when the engine went back

**Fixed.** Every way of going back keeps the pool's transactions, and gives them back to it.

## How it showed

A tester (a model) tried the siblings of [B3041](B3041-the-example-empties-its-pool.md) with real engines, before any release.

| The engine went back for | In blocks afterwards |
|---|---|
| an unwind, after which the base fee was above the bids | 65 of 101 |
| finality, which removed the block that had funded a payment | 0 of 1 |
| a block that was never committed | 65 of 101 |

## Cause

A pool drops what lacks money for a moment, and all but 64 of a sender behind a gap. `Build` left cheap transactions to a pool that no longer had them. `Save` did not save the pool, and the example's `rewind` put back only the block's.

## Fix

`Build` [returns them to the pool](B3281-a-saved-pool-beats-a-later-cancellation.md) once the removed ones are back. `Save` saves the pool with any block that is new to it. `rewind` adds the pool's together with the uncommitted ones.

## Tests

The three tests that begin with `TestWhatWaitedInThePoolOutlives` failed without the fix, with the figures above.

## Cost

A member reads its whole pool when finality removes a block, or when it has missed the leader's copy of one.
