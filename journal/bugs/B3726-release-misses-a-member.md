# B3726. A release could report success without having reached a majority

**Fixed.** The command then fails, and is repeated.

## How it showed

`TestAReleaseCanBeRepeatedAfterAPowerCutAtAnyOfItsSyncs` failed for a tester (a model), under the race detector on a starved machine. The release had succeeded, but one of its two members still waited, so nobody led.

## Cause

That member missed the survey from which the waiting ones are listed. It answered the next, by which the other member made sure of a majority.

## Fix

The survey that makes the list must have a majority itself.

## Tests

`TestAReleaseSucceedsOnlyIfItHasReachedAMajority` loses half of the calls, and was seen to fail without the fix.
