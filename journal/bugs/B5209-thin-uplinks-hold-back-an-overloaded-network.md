# B5209. During an overload, peers with thin uplinks hold back the whole network

**Open.** If the publisher's uplink is too thin for the relay, its peers with very thin uplinks can all but stop the other nodes.

Kind: behind. Promise: 5: P42.

## How it showed

Report `v-net/03`, found by a model, as a tester, on real processes. The publisher had 1.15 times the chain's rate, and two of its seven peers had a tenth of that rate up. The others gained 11 of 120 blocks, against 123 with wide uplinks.
With twice the chain's rate, a dip of 20 s left a lag that grew to 56 s. Before B5200 was fixed, such a publisher delivered nothing.

`scenarios/stalls/thin-carriers.yaml` shows it in the simulator, where it takes four such peers of nine.

## Cause

This is from reading, and was not traced. `precedes` in `serve/overload.go` shares first copies evenly, whatever a peer can pass on. Once a slow peer lists a block, `relieves` in `fetch/scarce.go` keeps nodes from asking the publisher for it, so all queue at that peer.

## Left to try

Give first copies only to peers whose offers show an uplink that carries their share. Let a node ask the publisher too for the block that holds up its head, once it has waited for that.

## Test

`steady.TestPeersWithThinUplinksDoNotHoldBackAnOverloadedPublishersOthers` is expected to fail. It passes with wide uplinks.
