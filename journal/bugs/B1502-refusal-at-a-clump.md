# B1502. A node can refuse queries for a moment at the start of a clump of blocks

**Open.** The refusal that was traced lasted 55 ms.

## How it showed

Found by a developer (a model) who was adding `scenarios/stalls/08-clump-refusal.yaml` to CI. Five blocks come 81 ms apart after each gap of 6.6 s. In one simulated draw of four, 8 of 30 nodes refused briefly, though none was 2 s behind. That breaks P25.

## Cause

It is only partly traced. When a node refused, it had saved no header above its head, and 55 ms later it had three. Probably it had heard a later header of the clump before the first, and so could not tell that the earliest block which it lacked was new.

## Fix

None has been tried.

## Tests

`08-clump-refusal` in `steady.TestNodesStayAtTheTipInWorldsThatOnceStalled` may fail, and must stay within [a bound](../bounds-on-open-stalls.md).
