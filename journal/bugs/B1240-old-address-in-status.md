# B1240. The status offered the machine's old address after it had changed

## How it showed

Report `old-address-in-status`. Found by a tester (a model). 75 s after a change of address, `tessel_status` still gave the old one to bootstrap from.

## Cause

A wildcard was spelled out once, at the start.

## Fix

It is spelled out for each status, from a list that is at most a second old.

## Tests

`TestTheStatusFollowsAChangeOfTheMachinesAddress`. It was seen to fail without the fix.

## Cost

The system is asked at most once a second.
