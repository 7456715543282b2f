# B1213. Among Sybils, a catch-up over one long, narrow path now and then takes twice its time

## How it showed

Found by the lead engineer (a model), when [B1207](B1207-old-nodes-ban-the-publisher.md) drew the simulated runs anew. `stalls/narrow-path-sybils-at-the-peer` usually takes about 27 s. Of seeds 15 to 53, two missed its limit of 50 s (P42).

## Cause

In a traced run of 44 s the Sybils played no part. The path has 4 ms of jitter, and a loss counted as an overflow at a delay of 3 ms, though this path overflows at 40.
A run of chance losses cut the window by 30% each, and held the flow at 0.6 to 0.9 MB/s of 1.5.

## Fix

Once a path has held a queue of twice what its jitter explains ([B1274](B1274-jitter-stops-a-catch-up.md)), a loss within that jitter counts as chance, at any rate (`Window.overflowQueue`).
On 48 simulated seeds the catch-up now takes 24 to 32 s.

## Tests

`congestion.TestChanceLossesBesideJitterAreNoOverflowOfADeepQueue` fails without the fix. `fetch.TestOneHonestPeerOnALongNarrowPathIsEnoughOnUnluckySeedsToo` passes, but its seeds have been drawn anew since they failed.

## Cost

None is known.
