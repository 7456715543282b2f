# B3771. A new node without room for two states drops its download if a block is 30 s late

**Open.** A new node that has no room for two states downloads the state again if its peers deliver a later state, but for 30 s not the next block that its parts need. Give it room for two, or a peer with a long history.

Kind: lesser. Promise: 2: P10.

## How it showed

[A tester](../trial-of-coming-back.md#left-and-not-tried) noted it, and a model that reviewed that trial showed it on a fake clock, before any release. A node had saved three quarters of the state. The blocks came a minute late, and by then it had only a quarter of a later state.
With room for two, it went back to its first download. No block, checked state or answer is lost.

Parts of a download are saved work, since at most 2 s of downloads may be unsaved. [A snapshot that cannot be finished](../../docs/storage.md) may be begun again, but this one could have been finished.

## Cause

[The wait no longer grows with the state](../coming-back.md), since a skip keeps what it leaves and can go back to it. Without room, `KeepDownload` keeps nothing, and the wait is still 30 s. `28fb20fa` waited longer for a larger download.

## Fix

None yet. A node cannot tell a late block from one that all have pruned, so it must give up in the end. Where the download would not be kept, it could first wait for about as long as that took.

## Tests

`stages.TestBugADownloadWithNoRoomForAnotherIsFetchedAgainIfABlockIsAMinuteLate`.
