# B3724. The lead went too often to a member that only seemed to be the best

**Fixed.** Members share their offers, and an unknown distance counts as the longest.

## How it showed

A tester (a model) found two cases by reading.

- Among five, the nearest member crashes whenever it leads. On a fake clock it was given the lead 59 times in six hours, where the pauses allow 18. Each is a failover.
- A handover that named nobody preferred an heir that heard no majority, or was of `28fb20fa`, to all others.

## Cause

Each leader kept its own pauses, which had lapsed by the time that it was elected again. Such an heir reports a reach of zero, which sorted first.

## Fix

A report carries the member's last offer, and every member goes by the latest. A reach of zero sorts last.

## Tests

`TestTheOffersToANearerMemberGrowRareThoughEachIsAnotherLeaders` and `TestAnHeirThatHearsNoMajorityIsNotTakenForTheNearest` were seen to fail without the fix.
