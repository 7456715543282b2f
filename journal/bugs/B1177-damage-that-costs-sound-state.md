# B1177. Some kinds of damage cost sound parts of the state

**Open.** Each case takes two faults, a very large one, or a fault just before an upgrade.

## How it showed

Known from the docs as `K2` and `K3`. P13 says that a repair discards nothing sound. No answer is wrong, and peers or a replay supply what is given up.

- A record of the pages that is bad in both copies costs the keys below it, up to a 256th of the state.
- Beyond 65,536 lost buckets, each further one costs its page.
- A state of `d759740e` that is migrated while damaged needs a peer for a bucket that the old store could often work out alone. If its repair had become a replay, a `--checkpoint` cannot finish it from the old remains.

## Cause

Only a page says where its buckets are, and which values wait for them. The list of holes is kept in memory and in the manifest, so it is bounded. The migration reads only the live records of the old format.

## Fix

None was written. Scanning the extents would find a lost page's buckets, but the values that waited for them have no frames in their log, and deletions have no bytes there at all. So the page's hash could not in general be reached without a change of format. The last case would need the old release's repair, of some 300 lines, to be ported. Its files are kept in `state/damaged-format-6`.

## Tests

`TestARecordThatIsBadInBothCopiesOfThePagesCostsAtMostAPage` shows the first case, and is expected to fail. The others have no test.

## Cost

None.
