# B1213. Among Sybils, a catch-up over one long, narrow path now and then takes twice its time

**Open.** The node does reach the tip.

## How it showed

Found by the lead engineer (a model), when [B1207](B1207-old-nodes-ban-the-publisher.md) drew the simulated runs anew. `stalls/narrow-path-sybils-at-the-peer` usually takes about 27 s. Of seeds 15 to 53, two missed its limit of 50 s (P42).

## Cause

Not traced. In one slow run the node's intake took 30 s to rise from 0.4 to 1.4 MB/s.

## Fix

None has been tried.

## Tests

`TestOneHonestPeerOnALongNarrowPathIsEnoughOnUnluckySeedsToo` is expected to fail.

## Cost

None.
