# B351. A late block undoes the fresh head of a damaged node that is hearing its peers out

**Open.** A node that has found damage keeps refusing queries if its fresh head is followed, while it listens to its peers, by a last block that is already older than `--max-head-age`. That takes a short `--max-head-age` and a chain that then stops. The next fresh block ends it; or use `--allow-stale-start`.

## How it showed

In a review of [B345](B345-head-aged-by-the-hearing.md), in the stages' harness, with a `MaxHeadAge` of 3 s. A damaged node adopted a fresh head, and 5 s later its child, which was by then 4 s old.
A minute later it still waited for "a block signed since this node started". A sound node that is given the same blocks is live.

## Cause

`floor.fresh` excuses the age of only the very head that was seen to be fresh, and not of a better one that follows it.

## Fix

None has been tried yet. To try: keep that head's header, and excuse any head that it does not beat.

## Tests

`TestBugALateBlockAfterAFreshHeadDoesNotUndoTheStartOfADamagedNode` is expected to fail. `TestALateBlockAfterAFreshHeadDoesNotUndoTheStartOfASoundNode` is the comparison, and passes.
