# B1009. With one of two name servers silent, no restarted member rejoined

## How it showed

Report `reports/03`. Found by a tester (a model), on real processes at `3a3940b7`. Members were listed by name. After two restarts the chain stopped, though all ran, against P91.

## Cause

A dial had 2 s, including its lookup. A resolver asks its second server only after 5 s.

## Fix

Members dial through `namedial`, which looks names up in the background and keeps the last good answer. Datagrams go to the address at which the member answered, with no lookup of their own.

## Tests

`TestMembersMeetThoughEachLookupOutlastsADial`.

## Cost

While lookups are slow, each dial waits 250 ms for one.
