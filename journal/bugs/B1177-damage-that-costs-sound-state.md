# B1177. Some kinds of damage cost sound parts of the state

**A limit.** If the same bytes are bad in both copies of the state's pages, [the keys below them may have to be fetched](../../docs/limits.md#twin-faults-and-a-wrong-checkpoint).

If the same bytes of the pages are bad in both copies, the keys below that record may have to be fetched, though their buckets are sound.

## How it showed

Known from the docs as `K2` and `K3`. P13 says that a repair discards nothing sound. No answer is wrong, and peers or a replay supply what is given up.

1. A record of the pages that was bad in both copies cost the keys below it, up to a 256th of the state.
2. Beyond 65,536 lost buckets, each further one cost its page.
3. A state of `d759740e` that is migrated while damaged needs a peer for a bucket that the old store could often work out alone. If its repair had become a replay, a `--checkpoint` cannot finish it from the old remains.

## Cause

Only a page says where its buckets are, and which values wait for them. The list of holes is kept in memory and in the manifest, so it is bounded. The migration reads only the live records of the old format.

## Fix

1. The salvage scans the extent log for buckets, which describe themselves. It takes the newest under each prefix, puts the saved diffs over them, and undoes the blocks above finality with the history. It keeps that only if the whole state then has its root.
   Before that, the two copies are spliced: each of up to ten stretches in which they differ is tried from either, until the record has its checksum. So unrelated faults in one record cost nothing.
2. Giving up pages hardly shortened the list, since a page seldom has two lost buckets. A page now always keeps its sound entries. Beyond 65,536 holes it lists up to three of its own, or else one that covers them, so the list is still bounded by the number of pages.
3. A migrated state now counts as salvaged, so a node without a checkpoint can [take its lost parts from a later block](B1127-pruned-node-replays-for-one-bucket.md).
   The old release's own repair is back as `migrate.Mend`. Once the blocks are open, it puts the saved diffs over a lost bucket's older records in `state/damaged-format-6`, and takes the result if it has the bucket's hash.
   In one fixture it mended 36 of 41 flipped bits that had cost a bucket. The old remains beside a replay are migrated too, as a snapshot that is set aside, if there is room.

## What is left

The guess of the first case fails if a leaf has waited for longer than its diff was kept, if a page was last swept on a branch that lost, or if anything else is lost too.
Waiting values have no frames in their log, and deletions have no bytes there at all, so with both copies of the page and the diff gone, nothing on the disk says that a key was deleted.
So those buckets can be read, but cannot be shown to be current.

That was tried. Two states of 3,000 keys each deleted another key in a final block. Their buckets, values and history were then the same in all 764,998 bytes.
Only the subtree's hash tells them apart, so a repair would have to try every set of keys that may have been deleted: some 10^28 for ten of 3,000.

Nothing was tried for the other two cases. Each needs a guess to be checked against its own subtree's hash at the final block, where the salvage knows only the root.

Correcting the record from its checksum was tried too. It finds one flipped bit, which would pass the test below, but can do nothing for a lost sector.
And it is not safe. In a record of 1 MiB with 64 bad bytes, it took the damage for one bit in 43 of 20,000 tries. A page's addresses have no other check, so the node would then trust a wrong record. It was left out.

## Tests

`TestARecordThatIsBadInBothCopiesOfThePagesCostsAtMostAPage` failed without the fix. `TestScatteredLossesInAVeryLargeStateCostOnlyThemselves` lowers the 65,536 to zero, on a state of 6 MB; no state of hundreds of gigabytes was tried.
`TestABadRecordCostsNoKeyOutsideIt` shows what is left of the first case, and bounds it.
`TestARecordWhoseCopiesAreBadInDifferentPlacesCostsNothing` failed without the splicing.

For the third case, `releases.TestAPrunedReleasedNodeWorksOutTheEndOfItsStateFromItsDiffsWithNoPeer` failed without `Mend`, and the case `replaying` of `migrate.TestWhatTheReleaseStoredIsMigratedWhole` without the remains.
See also `migrate.TestAMigratedStateNeedsNoPeerForALostBucketThatItsSavedDiffsHave`.

## Cost

After such a record is lost, the salvage reads the extent log and the saved diffs once more, and may write up to a quarter of the free disk for a guess. The list of holes can be three times as long as before.
While a migrated state of a pruned node lacks parts, and no later chunk has come, each start reads the old files once, and may read all the saved diffs.
