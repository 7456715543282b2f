# B996. A thin publisher keeps roots that pass nothing on

**Open.** A few hostile peers with wide uplinks can keep every honest node 6 to 13 s behind for as long as they like, if the publisher has about ten times the chain's rate and the honest uplinks are thin too.
Give the publisher 10 Mbit/s up for such a chain, or about forty times its rate. The release did not have this.

## How it showed

Found in [lying to the relay](../lying-to-the-relay.md), with `scenarios/attacks/thin-roots.yaml`. The chain takes 256 kbit/s, the publisher has 3 Mbit/s up, and 16 honest nodes have 2.
Six liars are honest towards the publisher, and send the others offers and headers but no data. Cells are the range of seeds 1 to 3, simulated.

| | p50, s | p99, s |
|---|---|---|
| The six relay honestly | 0.3 | 0.9 |
| They withhold | 2.5 to 5.2 | 7.8; 10.6; missing pairs |
| The same for 200 s in place of 80 | 5.9 to 6.2 | 12.0 to 13.2 |
| The same at `d759740e`, for either time | 0.5 to 0.7 | 2.4 to 3.0 |
| At `04fc5a52`, for 80 s | 3.1 to 5.9 | 13.7; missing pairs twice |
| They withhold, and the publisher has 10 Mbit/s | 0.3 | 1.3 to 1.4 |

## Cause

`rootCost` prefers wide uplinks, and on seed 2 the liars held about 21 of the 38 roots throughout. So fewer than 32 stripes reach honest nodes, and they pull and fetch from the publisher, over the uplink that also feeds the liars.
`audit` does not drop those roots. It looks for a stripe that is rebuilt much more often than the usual one, which by reading cannot work once most are. That was not confirmed, nor which change since the release is to blame.

## Fix

None tried. Honest peers that must ask the publisher itself for a whole block are evidence against all its roots together.

## Tests

`TestBugAThinPublisherDropsRootsThatPassNothingOn` in `lab/steady` is expected to fail. It passes if the six relay honestly.
