# B901. A restarted node can take half a minute to rejoin its only peer

**Open.** No data is lost and no answer is wrong, but a signer on that node stops meanwhile.

## How it showed

Found by the review of [B900](B900-pins-that-missed-a-rotation.md), on real processes.

A network had two nodes, no pins and no blocks, and one was the other's bootstrap. The second was stopped with SIGTERM about 4 s after its start, and started again at once.
It then had no peer for 24 to 32 s, in 12 of 12 runs. Eight of those were before the fix of B900, four of them with an unchanged genesis. Of ten later restarts, eight took 8 s, one 20 s and one 0.1 s.
With a signer on that node, it showed in 3 of 10 runs, and in none of 7 before that fix. At least two `Seal` calls failed in each, and the chain stood still for over half a minute. It was not seen with four other nodes.

## Cause

Not established. The debug log shows that each node reaches the other every few seconds as a visitor or a feeler, and that the dialler hangs up with "no longer needed" although it has no peer.
The node meanwhile reports `no-peers`, and that none of its dials has failed.

## Fix

None has been tried.

## Tests

`sequencer.TestBugARestartedNodeRejoinsItsOnlyPeerInTimeToSign` has real nodes, and allows the 10 s for which a sequencer waits. It failed in both of two runs, and depends on timing.
