# B691. A subscription to `changes` ended if finality passed its block between two reads

## How it showed

Found by a tester of the clients. Amid reorgs and certificates, one subscription ended with a bare `-32002`. It was seen once, and no event was wrong.

## Cause

The feed asked for the header at the subscriber's height, and then for the status. After a reorg to a shorter chain there is no such header. If the head and finality both passed that height
before the second read, the feed took it for a final header that could not be read. By reading, nothing else ends a subscription with that bare message.

## Fix

The feed reads the finalized height first. A height that was not final by then is looked at again.

## Tests

`TestFinalityThatPassesASubscribersBlockBetweenTwoReadsDoesNotEndItsSubscription` forces that order. The race has not been repeated with real processes.

## Cost

One more read of the status, from memory, for each comparison.

## Review

A tester who did not write the fix found no fault. The new test fails without it, and no test was altered. They read the feed's other uses of the status for the same race, and found none that ends a subscription.
On real processes, nine subscribers and three mirrors followed 200 s of a chain with 255 certificates that forced shorter branches, and 606 other reorgs, while nodes were killed and paused 91 times.
All 66,716 events of the subscribers were right, and no subscription was ended with an error. That run was not made without the fix, so it does not show that the race occurred.
