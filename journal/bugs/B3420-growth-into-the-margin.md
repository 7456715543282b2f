# B3420. The default budget grew into a small container's margin

**Fixed.** One function says how much of a container is usable, both at the start and while the budget grows.

## How it showed

The developer of [the default budget](../default-memory.md) found it before any release, with a real node on 6 GB of state in a cgroup of 450 MB. The node should have reported `low-memory`, and did not.
Its budget had grown to about 300 MB, so peers and callers could have taken it past the limit. Nothing was killed in that run.

## Cause

A start leaves a container a third, and at least 256 MiB. Growth left only the third, which is less in a container of under 768 MiB.

## Fix

`usableBytes` leaves the margin too.

## Tests

`TestADefaultBudgetNeverGrowsIntoAContainersMargin` tries every size from 288 MiB to 4 GiB, and fails without the fix.
