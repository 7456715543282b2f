# B1700. A publisher took its first peer's downlink for its own uplink, and a new network stayed behind for 45 s

## How it showed

The case `too-thin-for-chunks` of `lab/steady` began to fail its bound: 30 of 48 nodes were late, with a mean lag of 1.6 s, a worst of 16.9 s, and 6.9% of the time spent refusing. That breaks P42.
The bound was widened without a trace, which [a review](../review-of-tests-since-3a3940b7.md) objected to. A developer (a model) then traced that run. All figures are simulated.

## Cause

When the first block was signed, the publisher had one peer, whose downlink has 9.55 Mbit/s. A lone peer's queue is believed, so the publisher put its own uplink at 1.19 MB a second, which is exactly that peer's rate.
Within a second it had six peers, and its probe sent them 3 to 8 MB a second with no queue. But a probe does not raise the estimate. The relay's offers and the server's "busy" go by the estimate, so the node took on too little work to prove much more.
The estimate stayed at 1.4 to 2.0 MB a second for 30 s, and the whole network stayed about 8 s behind until it rose.

None of those rules had changed lately. The changes before the failure drew the run anew, and in this draw the first peer was thin and alone.

## Fix

A verdict on the uplink by fewer than three peers is undone once three are being sent to, and the probe is back at the former estimate (`Bottleneck.retract`). The node is already sending at that rate by then.

With this fix alone the run has 0.5 s, 4.7 s and no refusals. With those for B240, B380, B1268 and B1701 as well it has 0.6 s, 9.3 s and 0.2%, and two nodes are late, which is [B40](B40-runs-of-large-blocks.md).
In six other draws the rule changes none of those figures by more than 0.2 s.
Three draws that part from the failed run at that moment had a mean lag of 5.5 to 6.5 s between the 15th and 20th second. Two that restored only half of the estimate had 9.2 and 12.6 s, though they too recovered sooner than the failed run.

## Tests

`steady.TestNodesReachTheTipAndStayThereOnDownlinksTooThinForChunks` has its first bound and its one draw again. It failed those without the fix, as did
`congestion.TestAFirstPeersDownlinkIsNotTakenForTheUplinkOnceOthersShowMore`.

## Cost

Peers that hide a queue can raise the probe, and so bring back an estimate that one or two honest peers had rightly lowered. The next verdict lowers it again.
