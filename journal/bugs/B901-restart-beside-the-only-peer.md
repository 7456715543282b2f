# B901. A restarted node could take half a minute to rejoin its only peer

## How it showed

Found by the review of [B900](B900-pins-that-missed-a-rotation.md), on real processes.

A network had two nodes, no pins and no blocks, and one was the other's bootstrap. The second was stopped with SIGTERM about 4 s after its start, and started again at once.
It then had no peer for 24 to 32 s, in 12 of 12 runs. Eight of those were before the fix of B900, four of them with an unchanged genesis. Of ten later restarts, eight took 8 s, one 20 s and one 0.1 s.
With a signer on that node, it showed in 3 of 10 runs, and in none of 7 before that fix. At least two `Seal` calls failed in each, and the chain stood still for over half a minute. It was not seen with four other nodes.

## Cause

The book keeps an address out of draws for up to 4 s after any dial to it. Visits and feelers come before the random slots in each tick, and hang up unless the listener is ahead, which on a halted chain it is not.
So the first visit to the bootstrap took the anchor's turn, and from then on a visit or a feeler took the address each time that its wait ended. A random slot got it only once the feelers had slowed down.

It needed no restart. A node that came back to a small halted network was passed over in the same way, also by nodes that had other peers.

## Fix

A visit or a feeler that was answered, and that the node then hung up, is only a *look*. **If the node has no peer, or no more addresses than it needs, a look does not renew the wait for a random slot** (`dialer.drawForSlot`).

Nobody gets a slot for answering. It is still won by a draw, with the weight that the address has in any other. A dial that fails, is refused or ends in a trial counts as before.
Keeping the first visitor or feeler that answers was not tried, since speed would then win a protected slot.

The first version also forgave looks that were under way or had ended in a trial. `steady.TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials` failed with it, since its draws changed; see [B380](B380-upkeep-on-a-slow-downlink.md#tests).

## Tests

`peerset.TestARestartedNodeRejoinsItsOnlyPeerAtOnce` and `TestFeelersDoNotKeepANodeThatIsBackFromAnEmptySlot` fail without the fix, on 79 of their 80 seeds. Two more in `rejoin_test.go` hold that a look wins no slot, and that a full bootstrap is not asked more often.

`sequencer.TestARestartedNodeRejoinsItsOnlyPeerInTimeToSign` has the first case on real nodes in one process. It has lost its mark, and passed in 10 of 10 runs.

## Cost

Where addresses are scarce, a look may be followed at once by a dial for a slot. The dials for slots to one address are as far apart as before. An entry of the book takes 72 bytes of memory, not 68. No format has changed.

An anchor that is also the first bootstrap to be visited still loses its turn at a start. In a large book it is then as likely to be drawn as any other address.

## Review

A tester who did not write the fix ran it on real processes, at `b7505412`, beside a build with only the fix switched off. Nothing broke.

- In the first case the node had its peer 0.5 to 0.7 s after each of 8 restarts. Without the fix that took 24, 8 and 4 s.
- Liars that listen were a node's only addresses, besides a stopped bootstrap, on a halted chain. They answered every look, and refused every slot or left it at once.
  In 40 s five of them got 58 to 60 hellos, against 50 without the fix, and forty got 64 against 65 (one run of each case). The node had a block 10 to 21 s after the bootstrap's return, against 2 to 22.

The two `TestBug` tests in `peerset` fail without the fix. The only change to an existing test is the mark that it lost.
Only read: a look gives an address no more weight in a draw, and the exception does not apply to a node that has a peer and addresses to spare. No large network was run.
