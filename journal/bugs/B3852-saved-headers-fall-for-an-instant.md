# B3852. The status showed no saved header for an instant, as recovery took up a download

**Fixed.** The status is held meanwhile, as it is in a skip.

## How it showed

Seed 173 of the swarm broke promise 2, half an hour after the change that caused it, and before any release: a new node's saved headers went from 315 to 0, and back a millisecond later. Nothing was lost or asked for again.

## Cause

A download that [had been linked, or went back to an earlier attempt](../returning-without-waits.md), was left for recovery to find. In between the node had neither a state nor a snapshot, and so reported nothing as saved.

## Tests

`stages.TestTheStateIsFetchedWhileHeadersAreLinkedButIsNotUsedBefore` and `TestADownloadThatLacksABlockIsBegunAgainInThirtySecondsAndLosesNothing` failed without the fix.
