# B3704. A successor that had just restarted sent again every recent block that it had fetched

**Fixed.** A block that was fetched counts as having left once a segment of a descendant has come.

Kind: behind. Promise: 5: P42.

## How it showed

A tester (a model) cut the power of one of three members every 6 s, and froze the leader 2 s after its return. Each time, nodes were 1 to 1.5 s late for the new leader's first blocks. Its uplink had three times the chain's rate.

## Cause

The node looked for a block among the segments in its relay. One that it had fetched while catching up was not there, and so was dealt out again, ahead of the new ones.

## Fix

It follows the chain's headers down from the blocks that have left. The worst pair of that run fell from 1.53 to 0.94 s, though the second run had more CPU to spare.

## Tests

`relay.TestASuccessorThatHasJustRestartedDoesNotPublishTheBlocksThatItFetched` failed before.

## Cost

None. A successor to which no segment at all has come still sends up to 16 blocks.
