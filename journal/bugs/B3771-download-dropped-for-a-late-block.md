# B3771. A new node without room for two states drops its download if a block is 30 s late

**Fixed.** A download is now [begun again in place](../returning-without-waits.md#a-download-that-lacks-a-block), and loses nothing. The first fix, below, waited for up to an hour.

## How it showed

[A tester](../trial-of-coming-back.md#left-and-not-tried) noted it, and a model that reviewed that trial showed it on a fake clock, before any release. A node had saved three quarters of the state. The blocks came a minute late, and by then it had only a quarter of a later state.
With room for two, it went back to its first download. No block, checked state or answer is lost.

Parts of a download are saved work, since at most 2 s of downloads may be unsaved. [A snapshot that cannot be finished](../../docs/storage.md) may be begun again, but this one could have been finished.

## Cause

[The wait no longer grows with the state](../coming-back.md), since a skip keeps what it leaves and can go back to it. Without room, `KeepDownload` keeps nothing, and the wait is still 30 s. `28fb20fa` waited longer for a larger download.

## Fix

A node cannot tell a late block from one that all have pruned, so it must give up in the end. Before it does, it asks whether the download would be kept. If so it waits no longer, and otherwise it waits as `28fb20fa` did, without the doublings.
So a new node without room for two states can still idle for up to an hour, if its block is really gone.

## A sibling

The same change had let peers' claims end the wait only for a download of up to 3 MiB. CI found that in `pruned-starts`, where a node with a larger one sat for over 45 s without a block that its only peer had pruned.
Claims again count once the wait has lasted as long as the download would.

## Tests

`stages.TestADownloadWithNoRoomForAnotherOutwaitsABlockThatIsAMinuteLate` and `TestADownloadThatLacksABlockIsBegunAgainInThirtySecondsAndLosesNothing`.
