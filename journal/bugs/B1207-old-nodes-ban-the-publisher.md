# B1207. During an upgrade, old nodes banned the sequencer's node for an hour

## How it showed

Report `net/04`. Found by a tester (a model) of the network. After a quick run of small blocks, all three pins of `d759740e` banned the upgraded publisher, and got no further block (P55).

## Cause

A publisher whose uplink is crowded dealt small segments whole to its roots, and to a random peer, whether or not they had asked. `d759740e` takes that for garbage.

## Fix

An `Offer` has `reads_whole`, and only a peer that says so, or has asked for whole segments, gets one. The publisher goes down to two roots only if most of the peers that it could choose read them. Otherwise two hostile peers could win every stripe during an upgrade, only by saying so.

A thin publisher sets the field, and its peers answer in kind. The first version set it in every offer. Those two bytes drew every simulated run anew, and three tests that pass on their one seed then failed:
`TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials`, `TestOneHonestPeerOnALongNarrowPathIsEnoughAmongSybils` (50.6 s against 50) and stream seed 33000488. Links that have no use for the field now carry none.
That cures none of what they showed, which is open as [B380](B380-upkeep-on-a-slow-downlink.md), [B1213](B1213-slow-catch-up-among-sybils.md) and [B1325](B1325-real-costs.md).

## Tests

`TestAThinPublisherSendsNoWholeSegmentToAPeerThatCannotReadIt` and `TestAThinPublisherAsksWhoReadsWholeSegmentsAndIsTold`.

## Cost

A publisher that finds itself thin deals chunks for one more exchange of offers. Nodes of `3a3940b7` can read whole segments and do not say so, so a thin publisher among them deals chunks until most are upgraded. Neither was measured.
